# H46: a batch discards a receipt

**Found by** an independent tester, a model. **Open.** `clients/batch_discards_receipt.mjs` is its expected failure.

TypeScript's `submitBatch` can return `UNAVAILABLE` for a receipt that it had verified, if the aggregator's key rotates and that chain then stalls.

**Cause.** Since [A15](A15-honest-evidence-fails.md), a batch fetches its earlier receipts again after a rotation.

**Why it stays.** Returning the earlier receipt would trade a delay for a wrong answer. It no longer verifies with the client's registry, which is A15. And a recovery also retires the key, so the receipt may be void.
Only a retirement proof tells the two apart. A wallet gets that proof from the stalled chain alone: `GetRetirementProof` needs a chain's key, and opening it would be a new API call.
The error is retriable, and a repeat gets the receipt.
