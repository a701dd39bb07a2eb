# H15: one fast clock beside a dead aggregator replica stopped all operations

**Found by** an independent tester, a model, with `replication/clock_ahead_stops_operations.py`.

**Cause.** A new leader discarded its samples and asked again. With two clocks that disagree it had to assume the later, so every operation might have expired.

**Fix.** Each replica keeps its samples from the last round in which both peers answered, and extrapolates a silent peer's clock from them for any time. It does so only
while its own wall clock and the other peer's both confirm that its monotonic clock has neither stopped nor drifted. Samples are taken every 0.5 s instead of every 5 s.

**Cost.** Four small calls a second from each aggregator replica.

**What remains.** A new leader still waits if it has no such samples: it restarted, or the clock jumped, after the third replica died. It then has one clock that agrees with its last
checkpoint and one that is ahead. So has a leader after an outage during which one clock stood still, and there an expired operation must not execute. Operations get a retriable
error, `status` reports `time_lag`, and `set-time` ends the wait.

**Tests.** `a_fast_clock_beside_a_dead_replica_delays_no_operation` and the script both failed without the fix.
`a_refused_operation_does_not_execute_after_its_record_expired_in_a_lost_history` now gets `EXPIRED` at once, so it has a second case with an undecided time, whose clock jumps after the replica has died.

**Expected failure.** `known_issue_h15_a_clock_that_jumps_after_a_replica_has_died_delays_no_operation`. Trusting the earlier clock would let an expired operation execute in the other case above.
