# L21: a payout ignores columns that name a payer or a destination

**Found by** an independent tester, a model. **Open**, with no fix attempted. Expected failures: `cli/payout_ignores_debit_wallet.py` and `cli/payout_ignores_recipient_ledger.py`.

A file of 30 units with a `Debit account` column paid 60 when it was run with each of its two keys. A row with 2 under `Recipient ledger` was paid on the chain of `--destination`.
`PAYER_WORDS` and `CHAIN_WORDS` lack those words. Testers have now found gaps in the lists of L2 three times, so a fix should judge an ignored column by its contents.
