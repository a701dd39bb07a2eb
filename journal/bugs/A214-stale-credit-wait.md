# A214: a wait ended with `NOT_CERTIFIED` for a certified credit

**Found by** an independent tester, a model, with `system-tests/api/stale_credit_wait.py`.

**Symptom.** `WaitForCredits` answered `NOT_CERTIFIED` after another call had shown the credit: at a sequencer that was cut off from its followers, or that had not received its certificate.

**Cause.** An empty reply to a long poll confirms neither leadership nor the certified height, and the gateway took it for an answer. After a partial reply at the timeout, it did not ask at all.

**Fix.** At the timeout the gateway makes one linearizable read of the remaining exits, and only that can yield `NOT_CERTIFIED`. If it fails, they get its retriable error. So do the exits to a retired chain whose source does not say whether it has refunded them.
`WaitForSettlement` already ended with such a read.

**Cost.** A wait that times out takes one more call and one round trip to a follower. One with `timeout_ms` 0 no longer waits 250 ms.

**Tests.** That script, and `a_wait_does_not_end_without_a_credit_that_the_aggregator_or_a_later_sequencer_has_shown`. The simulation's workload makes the read under random faults, and checks it against what any client has seen.
