# Final errors from an outdated registry

Independent testers, all models, found on 71e131e that a sequencer which had missed the operator's push refused a withdrawal for good: to a reopened
chain (`api/reopened_destination_refused.py`, `api/reopened_chain_refused.py`), or within a raised quota (`api/raised_quota_refused.py`).

**Cause.** The sequencer fetched the registry only before it called a destination unknown.

**Fix.** It also fetches it for a closed destination, and for more outputs than the burst. That precedes the queue, because a refusal is recorded.

**Cost.** Such a call waits for one fetch, and gets `UNAVAILABLE` while the aggregator is unreachable.

**Test.** `simulation::final_errors::a_withdrawal_is_accepted_as_soon_as_the_aggregator_has_raised_the_quota` failed before the fix.

## An id that was refused with a longer lifetime

`api/refused_id_cannot_be_paid_again.py` had another cause: clients ignored the time up to which a refusal is recorded, so a funded wallet got the old error.

**Fix.** Both SDKs read that time from the error, and sign the id later next time. `transfer --id`, payouts and Rust's `withdraw`, `transfer` and `issue_token` do so at once.
They read the message, which release 0.2.0's nodes send too.

**Cost.** The new signing is valid as long as the refused one.

**Tests.** `an_id_that_was_refused_with_a_longer_lifetime_is_paid_once_the_wallet_is_funded`, and "an id is signed later than the recorded refusal of another client's signing".
