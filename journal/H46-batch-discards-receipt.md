# H46: batch discards receipt

**Found by** an independent tester, a model. **Open.** Its expected failures: `sdk/batch_discards_receipt.mjs`.

TypeScript's `submitBatch` can return `UNAVAILABLE` for a verified receipt, if the aggregator's key rotates and that chain then stalls.

**Cause,** by reading. After a rotation, the batch fetches its earlier receipts again.
