# A second lost disk, a memory snapshot, and the loss of every disk

**Source.** Limits that the documents admitted. None has a complete fix.

| Limit | Why it remains | What has changed |
|---|---|---|
| A second lost disk drops committed entries | An entry is committed on two disks. Committing on three would stop a group whenever one host is down. | The group continues in a new [history](L5-discarded-history-overwrites-peers.md), so a lost disk that returns is not overwritten, and can bring the entries back |
| A snapshot with memory bypasses the gate | The resumed process cannot tell it from a pause. Only its peers could, and only if both were asked before each vote, which one dead host would prevent. | A process of a history that a recovery has left is refused by its peers |
| A chain that loses every disk halts for good | Its certified epochs are then stored nowhere. Continuing from a backup would fork it. | Nothing |

**Tests.** `entries_that_two_restores_in_turn_have_lost_stay_on_an_original_disk` and
`a_group_continues_from_its_last_disk_despite_faults_during_its_gate`, in `crates/replication/tests/group`.

**The memory snapshot loses data, and is open.** In the simulation, a paused clone of a follower stands for the snapshot. Its original then acknowledges three commands with the leader alone, and stops.
With the leader cut off, the resumed clone and the third replica elect a leader that lacks all three. `known_issue_r22_a_memory_snapshot_elects_nobody_while_the_leader_is_cut_off` is the expected failure.
It was not tried on the executables, which needs a virtual machine.

For those two replicas, this run is identical to one in which the follower was only paused and the leader has died. A group must elect a leader in that one, so no rule among the replicas prevents it.
Only the host can tell, for example by a generation id of its virtual machine.
