# A33: a stale gateway lists a settled transfer

**Found by** an independent tester, a model, with `api/stale_gateway_lists_settled_transfer.py`.

A sender's listing took a destination for closed by the cached registry. It now confirms the registry first, and also for a destination that it does not know.

**Cost.** While the aggregator is down, a closed destination is unanswered. **Test.** `wire::a_senders_listing_asks_a_destination_that_only_a_stale_registry_calls_closed`.
