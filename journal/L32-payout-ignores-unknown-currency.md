# A payout ignores an unknown currency under an unknown header

**Found by** an independent tester, a model, who tried `AED` under `Cur` after the fix of [H35](H35-payout-refuses-destination-column.md).

**Symptom.** With `--token`, a row whose other column names another currency is paid in the given token. Release 0.2.0 does that for every such column.

**Cause.** Refusing each cell of three or four capitals also refused `CEO` and `TRUE`, which was H35. Its fix kept only a short list of codes.

**Partly fixed.** Every ISO 4217 code and 22 other common codes count under any header, and any three or four capitals under a header with a currency word.
The test is `an_unlisted_currency_contradicts_the_default_token`.

**Open.** Under an unknown header, an unknown code has the same form as a job title or a surname. The expected failure is
`known_issue_l32_an_unknown_currency_under_an_unknown_header_is_refused`.
