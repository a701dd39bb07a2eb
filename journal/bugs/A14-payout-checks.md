# A payout passed a closed chain, listed one refusal, and could not resume

An independent tester, a model, found these.

| Result | Cause | Fix |
|---|---|---|
| A row to a closed chain passed `--dry-run`, and the payout stopped part-way for good | The check left closed chains to the source | A payout that has paid no row is refused. A resumed one pays the other chains' rows. |
| Only the first refusing policy was named | The check stopped at one error | Every refused row gets its error, also beside a short balance |
| `--name default` failed once the first token was spent | The naming marker always moved that token | It moves the token of an unpaid row |

**Tests**, in `payout_outcomes.rs`: `a_new_payout_lists_every_refused_row_and_pays_nothing`,
`a_destination_that_is_down_or_closed_later_holds_only_its_own_rows` and `an_unnamed_payout_resumes_by_name_after_its_first_token_is_spent`.
