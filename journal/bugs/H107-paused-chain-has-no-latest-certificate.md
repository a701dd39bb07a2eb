# H107: a paused chain had no latest certificate

**Found by** a model that read the fix of [A60](A60-paused-chain-hides-recovery.md). A developer, a model, reproduced it in tests.

On a paused chain, `certificate` without `--height` exited 4 at its timeout. TypeScript's `getCertificate` failed in the same way if the client had connected before the pause.

**Cause.** The chain waited 16 s for the certificate of an epoch that the aggregator refuses. TypeScript asked the aggregator for the height only if its cached registry had the pause, and the command never did.

**Fix.** The chain answers `CHAIN_STOPPED` at once, as it does for other reads. TypeScript takes the aggregator's height after that error, and the command does for a paused chain.

**Rejected.** The chain could return its last certificate. But payouts and streams decide from that answer, and a stopped chain may be in a recovery that the operator has not accepted yet.
So Rust's `get_certificate` without a height still returns that error, and `fetch_certified_header` gives the height.

**Tests.** `reads_of_a_paused_chain_name_the_pause_instead_of_timing_out`, and "a paused chain has a latest certificate, and its stream checks the cursor". Both failed without the fix.
