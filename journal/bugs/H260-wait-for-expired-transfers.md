# H260: a wait for many expired transfers timed out

**Found by** a tester, which was a model.

**How it showed.** With 999 expired transfers and a round trip of 30 ms, TypeScript's `waitForTransfers` failed with `UNAVAILABLE` after 60 s.

**Cause.** The fix of A209 awaited one signed look-up for each expired transfer or sweep, sequentially, within one attempt.

**Fix.** One look-up covers all those of a source and sender, and at most 32 run at once. Each status is still checked against the signed result. The same call took 0.3 s.
Rust's `wait_for_transfers` has the same loop, and is not fixed.

**Cost.** None measured.

**Test.** "a wait makes one look-up for each source and sender, and checks every EXPIRED" in the SDK, `clients/wait_for_expired_transfers_times_out.mjs`.
