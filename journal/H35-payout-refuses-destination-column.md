# H35: a payout refuses a destination's column

**Found by** an independent tester, a model. **Open**, with no fix attempted. Expected failures: `cli/payout_refuses_destination_column.py`.

A column such as `dst_chain_id` or `Deposit network` that agrees with `--destination` is refused as another source. The widened fix of L2 caused it: a header that names a chain
counts as the source's unless it has a known word for a destination. That fix is kept, because an ignored source column pays rows twice.
