# One output or position decided for the others

An independent tester, a model, found these.

| Result | Cause | Fix |
|---|---|---|
| `transfer` claimed nothing on a healthy chain beside a stalled one | It needed the status of all outputs first | Without a status in 5 s it claims every output, which is idempotent |
| `transfer` exited 0 without a credit | It returned if any output was external | It follows each other output |
| `claim` claimed nothing if one position had no proof | It stopped at the first failed fetch | That error is the position's result |

A position that is not certified yet still delays the other claims until the timeout.

**Tests**, in `wallet_errors.rs`: `a_destination_that_is_down_prevents_no_claim_on_another`,
`an_external_output_does_not_end_the_wait_for_the_others` and `a_position_without_a_proof_prevents_no_other_claim`.

`transfer_stalled_destination.py` stalled the chain before the debit. Such a withdrawal is no longer sent, because its policy is
unknown. The script now sends it first, and repeats its id during the stall.
