# One call's operations execute out of order

Independent testers, both models, found two causes on 71e131e. In each, the wrong operation got a final error.

| Script | Cause | Fix | Test that failed before it |
|---|---|---|---|
| `api/false_id_match_reorders.py` | An operation waited for a look-up of its id, and a later one spent its balance | Later operations of the call that change that sender's balance wait too | `id_collisions::a_later_operation_does_not_spend_the_balance_of_one_with_a_false_candidate` |
| `api/large_batch_reordered.py` | A gateway split a request into calls of 1,000 operations, and sent them concurrently | It sends each after the results of the previous one. If a whole call is undecided or not admitted, the rest get its retriable error. | `coalescing::later_calls_of_a_large_batch_never_overtake_an_undecided_one` |

Deferring every later operation was rejected, because a failed object store would then delay other senders.

**Cost.** A request took one certification for each 1,000 operations, until [H30](H30-large-batch-at-fixed-cadence.md) moved the split to the chain. See also [A32](A32-quota-reorders-batch.md).
