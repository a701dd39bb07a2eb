# The aggregator counted empty disks as intact

**Found by** independent testers, which are models: `recovery/restore_beside_empty_hosts.py`, `recovery/two_empty_aggregator_disks.py` and
`recovery/forked_checkpoints_after_empty_disks.py`.

**How it showed.** Beside two empty replicas, a restored or lagging one signed on under the old key. A proof from the lost history was
credited while its sender had the money back: 900,000 created units.

**Cause.** `judge_origins` took any three disks without a restored one for a new group. Each replica then removed its marker while its log
was still empty, so a replica that was restored later met two "intact" disks.

**Fix.**

- Any two empty or restored disks halt the group. Only a leader whose state has no checkpoint skips the halt.
- A state without log segments counts as empty.
- A replica removes its marker only after it has entries, has caught up and has synced. Peers learn of it once the removal is durable.
- After such a verdict, the leader signs only once two markers are gone. Otherwise a power loss just after the first checkpoint would halt.

**Rejected.**

| Option | Why |
|---|---|
| Report `Empty` only while the log is empty | `[Intact, Empty, Empty]` stays complete |
| Ask the peers only after catching up | If the leader dies meanwhile, one lost disk and one crash stop all signing, and replacing the dead host then demands `accept-loss`. So a silent peer counts with its last answer since the gate opened. |

**Cost.** Two lost disks now always need `accept-loss`, even if the third had every entry. A new network's first checkpoint waits for two
polls of 100 ms. No format changed.

**Not covered.** A stale directory, a log that has lost records, and a survivor that never saw a checkpoint carry no mark. Nor is a peer noticed
that loses its disk, answers the gate, and dies again before it is asked for its origin. The [confirmation of claims](L7-claim-under-missing-checkpoint.md) stops the money in these cases.

**Why the checks missed it.** The simulation and the gate's model lose one disk of a group at a time, and the unit test expected
`[Empty, Empty, Empty]` to be complete.

**Tests,** in the simulation's `restores.rs`. These failed before the fix: `the_aggregator_halts_after_two_replicas_lose_their_disks`,
`the_aggregator_halts_after_two_replicas_lose_only_their_logs` and `a_restored_aggregator_replica_halts_beside_two_that_already_run_on_empty_disks`.
Two more require that there is no needless halt.
