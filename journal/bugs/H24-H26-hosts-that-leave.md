# Hosts that left the topology were forgotten too early

**Found by** an independent tester, a model, with `deployment/failed_apply_disables_rebuilds.py` and `deployment/removed_host_added_again.py`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a `deploy apply` had timed out, the controller rebuilt no replica | The command saved the new hosts first, so the controller ignored a host that still ran nodes. Moved nodes had no standbys. | Until it completes, it saves the old and the new hosts and roles. It renews missing standbys also after a failure. | `the_controller_rebuilds_a_dead_host_after_an_apply_has_timed_out` |
| A host that was removed while dead, and added again, restarted its former nodes for ever | Its list of removed nodes was dropped with its enrollment | The list stays under the host's name | `a_host_that_was_removed_while_dead_drops_its_former_nodes_when_it_is_added_again` |

**Limits.** After a kill, the moved nodes have no standbys until the command is repeated. A machine that returns under another name needs an empty bundle directory.
