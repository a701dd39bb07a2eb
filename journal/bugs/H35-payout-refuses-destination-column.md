# H35: a payout refused a destination's column

**Found by** an independent tester, a model. A column such as `dst_chain_id` or `Deposit network` that agreed with `--destination` was refused as another source.

**Cause.** Since the widened fix of L2, a header that names a chain counted as the source's unless it had one of a few words.

**Fix.** With [L21](L21-payout-ignores-columns.md), a column that names the recipient's side is compared with the row's destination, and more words name that side.
Under a header that names neither side, such a column is still refused. It has both readings, and the other one pays rows twice.

**Test.** `a_destination_column_is_compared_with_the_destination`. The later rule for unknown columns replaced that with `an_unknown_column_is_refused_whatever_its_name_and_cells`.

## Ordinary cells

A second tester, a model, showed that judging columns by their contents refused files that 0.2.0 accepts (`payouts/payout_refuses_ordinary_columns.py`).
Any three or four capitals counted as a currency, `9:30` as a token id, and `0.00` as a chain.

Now only a listed token, a common currency code or an id that is no time counts. A column that has the symbol of `--token` in one row must have that token in every row, which covers
other currencies. Under an unknown header, a number with two decimals is an amount, unless [L26](L26-payout-ignores-labelled-source.md)'s check applies.

A whole number that is a registered chain is still refused under an unknown header. `Dependents` = 2 and `Ziel` = 2 are the same input, and the second would be paid on the wrong chain.

**Tests.** `flags_codes_times_and_amounts_in_other_columns_are_accepted` and `a_column_that_has_the_default_token_holds_no_other_text`. Both failed without the fix. The later rule for unknown columns replaced that with `an_unknown_column_is_refused_whatever_its_name_and_cells`.

## Other currencies

That list had only 25 codes, so `AED` under `Cur` or `Währung` passed, and the row was paid in the token of `--token`. The list now has all codes of ISO 4217 and common
cryptocurrencies. Under a header with a word for currency, any three or four capitals count again. Counting them under every header would refuse `CEO` and `LEE` again.

**Cost.** A cell such as `ALL` or `BOB` is refused under an unknown header. **Not covered.** An unknown code under an unknown header.

**Test.** `an_unlisted_currency_contradicts_the_default_token`, which failed without the fix. The later rule for unknown columns replaced that with `an_unknown_column_is_refused_whatever_its_name_and_cells`.
