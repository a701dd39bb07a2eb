# H35: a payout refused a destination's column

**Found by** an independent tester, a model. A column such as `dst_chain_id` or `Deposit network` that agreed with `--destination` was refused as another source.

**Cause.** Since the widened fix of L2, a header that names a chain counted as the source's unless it had one of a few words.

**Fix.** With [L21](L21-payout-ignores-columns.md), a column that names the recipient's side is compared with the row's destination, and more words name that side.
Under a header that names neither side, such a column is still refused. It has both readings, and the other one pays rows twice.

**Test.** `a_destination_column_is_compared_with_the_destination`.

**Open regression.** A second tester, a model, showed that judging columns by their contents refuses files that 0.2.0 accepts (`cli/payout_refuses_ordinary_columns.py`).
