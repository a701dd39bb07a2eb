# H215: no cut for a minute after a recovery

**Found by** an independent tester, which was a model.

**Symptom.** The first new cut came 56 s after `accept-loss` if a base was due when the restored replicas started.

**Cause.** The copy asked for the lost history's last entry, and waited for its timeout of 60 s although its run had ended.

**Fix.** A copy is cancelled when its run ends. A new history of the aggregator also ends the archiver's session, and none begins before the loss is accepted.

**Cost.** None.

**Test.** The simulation bounds the time from `accept-loss` to a complete cut. On real processes: `recovery/base_copy_waits_for_lost_entries.py`.
