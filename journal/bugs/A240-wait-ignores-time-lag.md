# A240: `deploy wait` ignores a lag of checkpoint time

**Found by** an independent tester, a model. `system-tests/deployment/wait_ignores_time_lag.py` shows it.

**Symptom.** `deploy wait` exits with 0 while every operation gets `UNAVAILABLE`, because checkpoint time is behind the aggregator replicas' clocks.

**Cause.** It checks only the nodes' readiness, which leaves `time_lag` out on purpose: a move or a replacement may be what corrects a clock.

**Open.** `Operator::wait_until_time_is_confirmed` waits until operations are no longer delayed. The command does not call it yet.
