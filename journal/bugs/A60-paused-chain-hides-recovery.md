# A60: a paused or closed chain hid a recovery from streams

**Found by** an independent tester, a model. The deposit feed kept a void deposit, and `stream` reported nothing (`clients/closed_chain_hides_recovery.mjs`). A feed whose last line had no hash
never resumed (`clients/feed_cannot_resume_on_closed_chain.mjs`).

**Cause.** The checks of [A28](A28-feed-misses-recovery.md) and [A30](A30-rust-stream-misses-recovery.md) asked the chain for its latest certificate. A paused chain waits for that of an epoch which the aggregator refuses.

**Fix.** If that read fails, both SDKs take the header from the network's status, and verify it under the checkpoint. They ignore a status while the aggregator issues no checkpoints, because a restored
one shows the cut before the operator has accepted the loss. TypeScript's `getCertificate` finds a paused chain's height in the same way.

**Cost.** One `GetNetworkStatus` for each heartbeat of such a chain.

**Tests.** The last case of `a_stream_stops_if_a_recovery_has_discarded_its_last_epoch`, and "a paused chain has a latest certificate, and its stream checks the cursor". Both failed without the fix.
