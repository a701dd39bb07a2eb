# A240: `deploy wait` ignores a lag of checkpoint time

**Found by** an independent tester, a model. `system-tests/deployment/wait_ignores_time_lag.py` shows it.

**Symptom.** `deploy wait` exits with 0 while every operation gets `UNAVAILABLE`, because checkpoint time is behind the aggregator replicas' clocks.

**Cause.** It checks only the nodes' readiness, which leaves `time_lag` out on purpose: a move or a replacement may be what corrects a clock.

**Fix.** Without `--host`, the command also waits until that lag no longer delays operations, and its error names `operator set-time`.

**Test.** That script, which was an expected failure before.
