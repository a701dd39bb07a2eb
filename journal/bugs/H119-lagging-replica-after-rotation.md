# H119: after a key rotation, a lagging replica stops its group at the upgrade

**Found by** an independent tester, a model, with `upgrades/lagging_replica_after_rotation.py --recovery`.

**Symptom.** Release 0.2.0 had rotated the aggregator's key. A recovery from its backup, beside a survivor that was 25 s behind that backup, left each chain `diverged`, and `accept-loss` exited 4.

**Cause.** [The fix of L5](L5-discarded-history-overwrites-peers.md) cannot tell that rotation from a recovery, after which the replica that seems to lag may be the only sound one.

**Fix.** The question is not whether a rotation was a recovery, but whether the most recent log precedes it. A discarded log has no checkpoint that its recovery's key, or a later one, has signed. So if that log's
flushed state has seen the latest key that any of the three replicas knows, it continues a peer that lags beyond its purged entries. A snapshot replaces all of that peer's data.
A chain checks the signature of its last stored certificate, and the aggregator its registry.

| Other option | Why not |
|---|---|
| Compare a header's registry version with the rotation's | A recovery by 0.2.0 used versions again |
| Ask the aggregator for its losses | Its own group has the same question, and may be waiting too |
| Also continue a peer with another tail | Raft would keep that peer's log up to the last shared id, and the purged one of those has no checksum to compare |
| Compare the archives | It was tried for L5, and failed |

**The rest.** That fix still waited for the operator in two cases.

| Case | Fix | Rejected |
|---|---|---|
| The group had not flushed since the rotation | The unflushed entries count as evidence too: a stored certificate under the key, or the aggregator's rotation | Applying them first: nobody knows yet that they are committed |
| A deposed leader's uncommitted entries | The most recent log names that tail in its probes, and the peer renames its directory and starts empty, as in [F8](F3-F11-wrong-answers.md#f8-a-backup-from-before-an-upgrade). That is right for a discarded disk too. | Trusting a peer that has seen the key too, which misses a leader that was deposed before the rotation |

A tail is void only if the third replica's log is continued, as without a rotation. So a deposed leader beside an empty disk still waits: the most recent log could be a restored one.

**Tests.** That script with `--recovery`, `--unflushed` and `--deposed`, and `a_log_from_after_the_last_rotation_continues_a_lagging_peer_and_voids_another_tail`.
