# H32: a repeated withdrawal needs the aggregator

**Found by** an independent tester, a model, with `api/receipt_needs_aggregator_after_close.py`.

With the aggregator down, a batch that repeated a withdrawal to a closed chain got `UNAVAILABLE`, because A10's fix failed the call before its ids were looked up.
The job now carries that error, and only its new operations get it.

**Test.** `submissions::a_repeat_that_the_registry_would_now_refuse_gets_its_receipt_without_the_aggregator`.
