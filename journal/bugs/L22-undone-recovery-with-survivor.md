# Undoing a recovery told the operator to move the last copy away

**Found by** an independent tester, a model, with `recovery/undone_recovery_with_survivor.py`.

**Symptom.** One lagging disk of a chain took part in a recovery, and a second original disk returned before `accept-loss`. That one had the only copy of certified epochs, and reported `diverged`.

**Cause.** The survivor had joined the new [history](L5-discarded-history-overwrites-peers.md), and made its quorum with a restored replica. Nothing recorded that it was an original disk.

**Fix.** A disk stores the last history in which it had caught up. If a peer returns in that history with entries beyond the new one's base, and the new one has no irrevocable entry, the restored
replica and then the survivor rename their directories. The group continues the returned log, and its replica reports `gated` meanwhile.

**Rejected.** Giving way to any single original disk: for the aggregator, a disk that returns by mistake would change the cut. Truncating the survivor's log: it has applied those entries.

**Cost.** Up to 9 bytes in a log record. In this case, two replicas restart twice and copy the state.

**Not covered.** Disks that only 0.2.0 has used: [L28](L28-legacy-disks-cannot-undo-recovery.md).

**Test.** `a_returned_disk_and_a_lagging_survivor_undo_an_unaccepted_recovery`.
