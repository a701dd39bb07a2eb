# A209: a gateway could make a paid row `unpaid`, and a settled transfer `expired`

**Found by** a tester, which was a model. A proxy changed the wallet in each look-up, and the documented next step paid twice.

**Cause.** Receipts prove what has executed. Nothing proved what has not, and both answers rest on that.

**Options.** Marking them as unverified keeps the wrong answer. Confirming an expired signing of each id needs no new message, but costs
a dry run one wallet signature for each row, does not cover the payout's record, and cannot serve `transfer-status`, which has no key.

**Fix.** With a nonce, `ProveOperations` returns the chain's signature on its certified time, some records, and the height of each id.
Both SDKs check `expired` against that, and otherwise ask another server. A payout calls rows `unpaid` only if the signed record and
markers show no valid signing, and every id that could pay one is unused. Otherwise they are `unknown`.

The same answer ties a sweep's receipt, whose exits do not name its signer, to the queried sender (A225).
TypeScript's `claimExit` also accepted the credit of an exit's refund as the exit's own. That was found by reading, and has no test.

**Cost.** A new message between nodes. One call for each expired transfer, and for a payout one, plus one for each 1,000 unpaid rows once it has started or if its chain once had version 1.
`Submitter` still passes on unsigned final errors, as its documentation says.

**Tests.** `a_gateway_cannot_make_a_paid_row_unpaid`, `a_gateway_cannot_make_an_executed_or_valid_transfer_expired`,
`payouts/lying_gateway_reports_paid_rows_unpaid.mjs`, `api/search_names_wrong_sweep_sender.py`.
