# H119: after a key rotation, a lagging replica stops its group at the upgrade

**Found by** an independent tester, a model, with `upgrades/lagging_replica_after_rotation.py --recovery`. **Open.**

**Symptom.** Release 0.2.0 had rotated the aggregator's key. A recovery from its backup, beside a survivor that was 25 s behind that backup, left each chain `diverged`, and `accept-loss` exited 4.

**Cause.** [The fix of L5](L5-discarded-history-overwrites-peers.md) cannot tell that rotation from a recovery, after which the replica that seems to lag may be the only sound one.

**Why that fix stays.** L5 lost certified epochs, and this only waits for the operator. Comparing the archives was tried for L5, and failed.

**Expected failure.** `known_issue_h119_a_lagging_peer_is_continued_after_a_mere_rotation`.
