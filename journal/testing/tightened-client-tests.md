# Four client tests that had become weaker

An independent review, by a model, judged these weaker than before their last change.

| Test | Weaker | Now |
|---|---|---|
| `concurrent_operations_are_batched_within_limits_and_fail_alone` | Its 2,400 operations could exceed neither of the raised limits | One chain's operations exceed a call's count, and another's its bytes. A call has at most 4,096. |
| `later_calls_of_a_large_batch_never_overtake_an_undecided_one` | The batch had become one call, so nothing could overtake | It checks every result and the call's order. A gateway that admits only the first of three groups must refuse the third, for which it has room. |
| `results_call_no_row_unpaid_beside_a_paying_run_or_with_an_executed_id` | Expiry markers made it pass without the results lock, and no row had an id to compare | It checks the lock alone before any marker, that a paying run holds it, and a distinct receipt for each paid row |
| "concurrent calls share one certificate and stay within the connection limit" | Its timers were frozen, so no test bounded the permits' expiry | At most 400 connections instead of 999. A second test steps the timers, and expects 400 more requests each second. |
