# Final errors from an outdated registry

Independent testers, all models, found on 71e131e that a sequencer which had missed the operator's push refused a withdrawal for good: to a reopened
chain (`chain/reopened_destination_refused.py`, `history/reopened_chain_refused.py`), or within a raised quota (`history/raised_quota_refused.py`).

**Cause.** The sequencer fetched the registry only before it called a destination unknown.

**Fix.** It also fetches it for a closed destination, and for more outputs than the burst. That precedes the queue, because a refusal is recorded.

**Cost.** Such a call waits for one fetch, and gets `UNAVAILABLE` while the aggregator is unreachable.

**Test.** `simulation::final_errors::a_withdrawal_is_accepted_as_soon_as_the_aggregator_has_raised_the_quota` failed before the fix.

**Open.** `leads/refused_id_cannot_be_paid_again.py` has another cause, and no fix was attempted: a client ignores the time up to which a refusal is recorded.
