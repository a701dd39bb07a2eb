# A crashed follower with a slow disk stays behind the gate

**Found by** an independent tester, a model, with `replication/follower_watermark_ahead_of_log.py`.

**Symptom.** A supervised follower with slow syncs was killed as its leader's host died. It had lost nothing that it had
acknowledged, but waited for the dead host. For the aggregator, that stopped the network.

**Cause.** openraft calls `save_committed` on followers too, before they have synced the entries. The watermark recorded
that id, so the disk looked like an old copy. The gate's model records only a leader's own commits, so the code was
stricter than the model that showed resumption.

**Fix.** The watermark skips a commit up to the highest id that another leader has announced. Testing the role was
rejected: `save_committed` can run for a leader's own commit after it is deposed.

**Cost.** One uncontended lock for each append or heartbeat, not measured.

**Test.** `a_supervised_follower_that_applied_unsynced_entries_rejoins_beside_a_dead_leader` in
`crates/replication/tests/group/slow_disks.rs` times out behind the gate without the fix.
