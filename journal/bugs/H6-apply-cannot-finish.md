# `deploy apply` could not finish

**Found by** an independent tester, a model, with five scripts in `placement/`. In each, every repeat of the command failed in the same way.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `killed_apply_cannot_resume.py`, `interrupted_aggregator_move.py` | The command needed the aggregator's leader before it served the bundles that would provide one | It pulls the registry from any aggregator replica, serves the bundles, and only then asks the leader | `an_apply_that_is_killed_while_the_aggregator_lacks_a_replica_continues_without_a_leader` |
| `dead_host_plan_deadlock.py` | A dead host's replica waited for a peer to leave its target, and that peer waited for it | A replica that must leave its host never gets the present host of a peer | `no_replica_of_a_removed_host_waits_for_a_peer_to_leave_its_target` |
| `remove_dead_new_host.py` | The command waited for a checker to run that its plan removed | That id enters the registry and leaves it without a wait | `a_host_that_dies_before_its_new_checker_starts_can_be_removed` |
| `removed_checker_keeps_running.py` | The plan saw only nodes in bundles, so a removed checker without a directory kept its process and a port that counted as free | The plan removes each removed checker whose record has an address, and stops such a one before any move | `a_removed_checker_stops_although_its_directory_has_left_the_bundle` |

**Rejected.** Serving the bundles with no contact at all would let a copy from before a rotation of the operator's key publish its files.

**Cost.** The refusal for an aggregator that has lost registry entries now comes after the bundles are served, but before any move.
