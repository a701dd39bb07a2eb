# An operation executed after its true expiry

**Found by** an independent tester, a model: `api/suspended_aggregator_expiry.py` and `api/disagreeing_clocks_expiry.py`.

**How it showed.** Operations that were first sent 19 and 25 s after their expiry got receipts: after a suspension of the aggregator's machines, and after an outage with clocks 2 s apart.

**Cause.** `compute_max_time_ms` ignored the wall clocks once a leader had caught up, and when all three disagreed.

**Fix.** That bound is never below the median of three known clocks, the lower of two, or the only one. It causes only retriable errors.

**Rejected.** Stepping checkpoint time: a suspension looks like clocks that jump ahead, and a step cannot be undone.

**Cost.** After a suspension, or with two clocks ahead, an operation whose lifetime is shorter than the lag waits until the operator runs `set-time` or corrects the clocks.
The simulation's liveness check has [an exemption](R4-R7-loosened-checks.md#two-wrong-clocks) for that wait.

**Not covered.** A suspension during which the wall clocks stood still too, until they are corrected.

**Tests.** `an_operation_that_has_expired_by_most_clocks_waits_for_the_operator`. One case of `max_time_follows_an_uncontradicted_clock_until_a_new_leader_has_caught_up` required no bound for three
disagreeing clocks, and now requires the median.
