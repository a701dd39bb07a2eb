# A242: three reads saw a retired chain's void items

**Found by** an independent tester, a model, with `system-tests/api/retired_chain_reports_void_items.py`.

**Symptom.** `FindTransfers` listed a void withdrawal. `ProveOperations` and `ProveCredits` got `CHAIN_STOPPED` for ever if one item was void.

**Cause.** [A221](A221-retired-chain-commits.md)'s fix missed these reads.

**Fix.** The search omits void items, and the proofs report them as absent.

**Cost.** A page of a retired chain's matches can be short.

**Test.** That script.
