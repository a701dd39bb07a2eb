# H116: a closed chain stops answering repeats

**Found by** an independent tester, a model, with `api/closed_chain_refuses_repeats.mjs`. **Open.**

**Symptom.** About a minute after `close-chain`, TypeScript's `submit` of an executed operation, `claimExit` and `buttonwood claim` of a credited exit get `CHAIN_STOPPED` or `OVERLOADED`
instead of the first receipt. The errors are retriable, and nothing is lost.

**Cause.** Empty epochs fill the pipeline, and `submit_job` refuses every job at 16 uncertified epochs, before any look-up of repeats. [H39](H39-payout-from-closed-chain.md) works around that only in Rust's `submit_with_renewal`.

**No fix was built.** The sequencer would have to accept a job only for its look-up, and then refuse what is new. That changes every chain's admission under overload, and the bug was found too late to test it.

**Expected failure.** That script, in CI.
