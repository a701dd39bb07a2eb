# A payout ignores an unknown currency under an unknown header

**Found by** an independent tester, a model, who tried `AED` under `Cur` after the fix of [H35](H35-payout-refuses-destination-column.md).

**Symptom.** With `--token`, a row whose other column names another currency is paid in the given token. Release 0.2.0 does that for every such column.

**Cause.** Refusing each cell of three or four capitals also refused `CEO` and `TRUE`, which was H35. Its fix kept only a short list of codes.

**First fix.** Every ISO 4217 code and 22 other common codes counted under any header, and any three or four capitals under a header with a currency word.
But under an unknown header, an unknown code has the same form as a job title or a surname.

**Fixed** by [the closed rule](L26-payout-ignores-labelled-source.md#the-closed-rule), which refuses every unknown column and replaces those lists.
The test is `an_unknown_column_is_refused_whatever_its_name_and_cells`.
