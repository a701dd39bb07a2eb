# A224: a payout hid its refunds

**Found by** a tester, which was a model.

**How it showed.** With the retired destination's replicas stopped, refunded rows stayed `sent`, and a dry run exited with 0.

**Cause.** One credited output failed a withdrawal's whole status, and after one failure the look-up skipped that destination.

**Fix.** The look-up asks the source which withdrawals have a refund, and reads their statuses with `allow_partial`. A run whose settlement fails looks for returns once more.

**Cost.** One more call for each unsettled withdrawal to a retired chain. `transfer-status` of a withdrawal with a credited and a refunded output still fails, with a retriable error, while the retired chain is down: see `payouts/partly_refunded_status_unavailable.py`.

**Test.** `payouts/payout_hides_refunds.py`, also with `--large`.
