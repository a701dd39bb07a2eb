# The controller shut out working hosts

**Found by** an independent tester, a model, with three scripts in `placement/`.

| Script | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| `partitioned_controller.py` | A controller in the minority moved every gateway to one host | A stateless node has no peers to check | It is rebuilt only while two aggregator replicas answer | `a_controller_on_the_minority_side_of_a_partition_rebuilds_nothing` |
| `replace_host_under_controller.py` | A replacement host was dead at once | Its silence counted from the controller's start | It counts from the first round that lists the host | `a_replacement_host_is_not_dead_before_the_timeout` |
| `standby_in_wrong_zone.py` | A rebuild put two replicas in one zone | Usable standbys stayed ahead of better hosts | They are signed again unless they are on the best hosts | `a_replica_is_rebuilt_in_its_zone_on_a_host_that_was_added_after_its_standbys` |

**Rejected.** Requiring the aggregator's leader to answer is not enough: if only the controller is cut off from two zones, it may still reach the leader.

**Cost.** With two aggregator hosts dead, which looks the same as that partition, no stateless node is rebuilt. Nothing settles then anyway.
`the_controller_leaves_a_group_alone_while_a_second_replica_is_down` required such a rebuild, and now requires that no record changes.

## A repeated `replace-host`

`repeated_replace_host.py`: after its rename, the repeat probed no node, took the old host for dead and sent the records that fence it. It now probes the former addresses.
`repeated_replace_host_same_name.py`: the repeat issued new credentials, and the next operator command fenced the running replacement. The bundle now records the
command's addresses, and a repeat changes nothing while a node answers with its current credential. Both scripts failed before, and run in CI.

A refusal was rejected at first, because a script that retries would then fail after a success; [A76](A76-second-move-counts-as-repeat.md) made it one. The cost: new keys for a running replacement at its own address need a stop or a new name.
