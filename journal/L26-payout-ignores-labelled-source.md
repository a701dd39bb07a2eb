# L26: payout ignores labelled source

**Found by** an independent tester, a model. **Open.** Its expected failures: `cli/payout_ignores_labelled_source.py`.

A payout misses a source chain that is written as `1 (retail)`, or stands under a header such as `Charge to`. A file for two payers then pays each row twice.

**Cause,** by reading. The check of [L21](L21-payout-ignores-columns.md) recognizes neither such a cell nor such a header.
