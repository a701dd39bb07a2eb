# R21, R24: limits that can cost a user money

The documents admitted these. A developer, a model, reproduced four. Each stays open, with its script as an expected failure.

| Limit | Script | Why no fix was made |
|---|---|---|
| A gateway can forge a final error | `sdk/forged_final_error.mjs` | Headers commit to neither refusals nor absent ids, so a proof needs a new header format. A second gateway's answer is no proof, and most clients have one URL. Paying again under the same id is always safe. |
| An operation that 0.1.0 refused executes after the upgrade | `leads/released_refusal_executes_after_upgrade.py` | That release stored nothing, and a signing does not say when it was made. It has the same bytes as one that is sent for the first time, and must execute. |
| An edited payout under a new name pays every row | `cli/edited_payout_pays_again.py` | It has the same input as the next month's file with one more employee, which must pay every row. A threshold on shared rows would refuse those files, and miss larger edits. |
| A destination that closes after the debit gives no refund | `cli/closed_destination_gives_no_refund.py` | It can be reopened, and then credits the exit. A refund needs a permanent closure and a proof of absence from that chain's nullifier set, which only its own replicas hold. |

**A certified forged claim stays.** Other chains may have credited what it funded, so only a recovery can undo it. Since L7 no checker attests such a claim, as
`a_forged_claim_halts_the_aggregator_until_the_rotation_and_is_never_credited` shows. This limit remains for epochs that earlier releases certified, and has no script.
