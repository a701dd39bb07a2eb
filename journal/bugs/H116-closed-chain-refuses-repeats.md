# H116: a closed chain stops answering repeats

**Found by** an independent tester, a model, with `api/closed_chain_refuses_repeats.mjs`.

**Symptom.** About a minute after `close-chain`, TypeScript's `submit` of an executed operation, `claimExit` and `buttonwood claim` of a credited exit get `CHAIN_STOPPED` or `OVERLOADED`
instead of the first receipt. The errors are retriable, and nothing is lost.

**Cause.** Empty epochs fill the pipeline, and `submit_job` refuses every job at 16 uncertified epochs, before any look-up of repeats. [H39](H39-payout-from-closed-chain.md) works around that only in Rust's `submit_with_renewal`.

**Fix.** While a chain would answer `CHAIN_STOPPED`, a call looks its transfer ids or claims up in the certified epochs, without a job. That also covers a paused chain and a full disk. Admission under overload is unchanged.

**H150,** which its developer had listed, is the same for a retired chain: a new claim got retriable errors for ever, and `IsClaimed` then waited for its certificate. Such a claim now gets `INVALID_DESTINATION`, and
[reads omit what is never certified](A221-retired-chain-commits.md). Once the replicas are stopped, a gateway gives both answers from the source's refund (`api/retired_chain_without_replicas.py`). Without a refund, no node knows whether the chain had credited the exit.

**Cost.** A stopped chain spends a look-up on each submitted item, which is charged to the client like a repeat.

**Tests.** That script, and `a_closed_chain_answers_repeats_and_a_retired_one_omits_what_it_never_certified` in the simulation.
