# A move discarded the end of a replica's log

**Found by** an independent tester, a model, with `deployment/move_discards_log_tail.py` and `deployment/aggregator_halts_after_move.py`.

**Symptom.** One host died for good while `deploy apply` moved a replica of its group, and was replaced. Chains lost certified epochs and
halted, and the repeated command deleted the old replicas' data. For the aggregator, the network halted and demanded `accept-loss`.

**Cause.** The new replica started from a copy that was at least 1 s older than the old process's log. An entry that only the old process
and one peer had synced was then on one disk. Old data was released as soon as the three replicas agreed, which they also do after a loss.
The copy carried the marker of a restored backup.

**Fix.** A replica is replaced only after both peers have synced all that it helped to commit.

1. A layout that is not saved stops the old process and keeps its data.
2. Both peers fence it in memory for 20 s, and report their last synced log ids. Both must reach the higher of the first two ids, past
   their restart gates and without a restart.
3. Only then is the new record written. After a failure, the fence is lifted and the old process starts again.
4. A process that cannot be stopped gets only the fence: a hosted member's, or one whose supervisor is silent. Its replacement is saved as
   withheld until the peers have been sent the new record, so a repeated command checks again.
5. The controller and `deploy apply` run step 2 before they start a withheld replacement. `deploy apply` had no check there.
6. Old data is deleted, or overwritten by a move back, only if the aggregator is not halted and the chain holds its certified height.
7. A move's copy has no `restored` marker.

**Rejected.** Fencing with the new record before the check is irreversible: if a peer died just then, the only other copy would be on a
replica that can never return. Synced ids in `ReplicaStatus` would need the log to track them, and cover no process that keeps running.

**Cost.** A group runs on two replicas for three more round trips and two syncs. Each batch takes one more check of at least 1 s.
The admin service has one more request. No stored format changes.

**Still open.** These need a second fault besides the lost disk, and keep the old data:

- A peer restarts between step 2 and the push of step 4, and commits with a process that could not be stopped.
- A withheld replacement starts without step 2 if a peer is behind its restart gate, because that gate may wait for it.
- `replace-host` and `replace-replica` of a machine that still runs give up its disk without step 2.

**Why the checks missed it.** In the simulation of placement every host returned with its disk, and its disk faults ran without moves. The
gate's model counts a start on an old copy as a disk fault, of which it allows one at a time. The benchmark lost no disk during a move.
Each seed with placement now ends with a drain in which a peer loses its disk. Seeds 6 to 95 pass, and with step 2 disabled a chain halted in them.

**Tests.** `move_faults.rs` in the simulation. Its four `a_disk_that_is_lost_at_…` tests cover a copy, no copy, an object store and a process
that cannot be stopped. With step 2 disabled, each lost 5 to 7 certified epochs. Their first version passed without it, because it erased the
disk 5 s after the switch, when the new replica had caught up. Two more fail without steps 5 and 6.

## Faults of the first version

A second tester, also a model, broke the fix in three ways. None lost data.

| Script in `placement/` | Cause | Fix | Test |
|---|---|---|---|
| `reboot_during_switch_stops_chains.py` | A restarted peer's gate waited for the stopped process, while the command waited for that peer until its timeout | The first failure, or 20 s, restarts the old processes. The switch is then retried. | `a_peer_that_reboots_at_the_stop_of_a_moved_replica_does_not_wait_for_the_timeout` |
| `failed_switch_stays_gated.py` | The stop discarded the watermark, so the restarted process waited for the dead peer | The supervisor keeps it when a layout stops a node | `a_replica_that_a_layout_restarts_rejoins_beside_a_dead_peer` |
| `controller_fences_returned_host.py` | The controller renewed the fence for ever if the standby host had died | It checks a withheld replica only while its new host polls, and lifts the fence when it withdraws one. Without the latter, the script still failed. | `a_returned_replica_is_not_fenced_for_a_replacement_whose_host_is_dead` |
| `full_standby_fences_returned_host.py`, from a third tester | It also renewed the fence for a standby host that polled with a full disk | The first check waits until the new host has installed the layout that names the replica | The script |

**Still open:** a host that installs that layout but not the next keeps the old process fenced. A timeout was rejected, because a partly installed replacement may start after the fence is lifted.
