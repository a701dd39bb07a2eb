# R21, R24: limits that can cost a user money

The documents admitted these. A developer, a model, reproduced four. [Signed answers](../product/signed-answers.md) have closed the first. The others stay open, with their scripts as expected failures.

| Limit | Script | Why no fix was made |
|---|---|---|
| A gateway can forge a final error | `clients/forged_final_error.mjs` | Fixed; see below |
| An operation that 0.1.0 refused executes after the upgrade | `upgrades/released_refusal_executes_after_upgrade.py`, and in CI `known_issue_r24_a_refusal_of_the_first_release_outlasts_the_upgrade` | That release stored nothing, and a signing does not say when it was made. It has the same bytes as one that is sent for the first time, and must execute. |
| An edited payout under a new name pays every row | `payouts/edited_payout_pays_again.py` | It has the same input as the next month's file with one more employee, which must pay every row. A threshold on shared rows would refuse those files, and miss larger edits. |
| A destination that closes after the debit gives no refund | `clients/closed_destination_gives_no_refund.py` | It can be reopened, and then credits the exit. A refund needs a permanent closure and a proof of absence from that chain's nullifier set, which only its own replicas hold. |

**A forged error.** Headers commit to neither refusals nor absent ids, so a client cannot tell a real error from a forged one when it arrives.

| Option | Result |
|---|---|
| Prove absence from the certified exits, until a header is later than `valid_until_ms` | **Tried** on a devnet, with a lifetime of 20 s. It found an executed withdrawal in 0.1 s. A real refusal took 24 s instead of 0.06 s, so by default each would take 5 minutes and exceed the call's timeout. It never ends for an unlimited lifetime, misses local operations, and needs the chain's whole history for an id that may have earlier signings. |
| Ask a second gateway | It can lie too, and most clients have one URL |
| The chain signs each refusal with its key | **Chosen.** A client distrusts every unsigned final error of an operation, including all of an earlier release's server. |

**A refusal of 0.1.0.** A chain could refuse every signing that expires within 5 minutes of its upgrade. That would miss longer lifetimes, as in the test, and refuse valid operations that are in flight.

**A certified forged claim stays.** Other chains may have credited what it funded, so only a recovery can undo it. Since L7 no checker attests such a claim, as
`a_forged_claim_halts_the_aggregator_until_the_rotation_and_is_never_credited` shows. This limit remains for epochs that earlier releases certified, and has no script.

R23, the deposit ids that a recovery uses again, is [A22](A22-deposit-feed-after-recovery.md).
