# A208: the leader's clocks moved checkpoint time

**Found by** an independent tester, a model, with `system-tests/api/one_clock_jump_moves_time.py`.

**Symptom.** Both clocks of the aggregator's leader jumped by an hour. Checkpoint time followed for good, and valid operations got `EXPIRED`. Clocks at 1.5 times the speed gained 14 s in 30.

**Cause.** Checkpoint time added all of the leader's monotonic time, and the other replicas could correct only 1% of it. The leader also extrapolated their samples by that clock, so after a jump all three seemed to agree.

**Fix.** Only samples of the last 2 s bound the time. It passes the later peer's clock by at most 1 s, and lags the earlier of both peers' by at most 1 s. Without such a sample it stands still, and catches up afterwards.
A jump of up to 2 s looks like a short pause, so the worst lead is 3 s. The bounds apply within 5 s of the peers' clocks, which the leader's clocks can therefore never leave.

| Other option, weighed by reading | Why not |
|---|---|
| Never pass the median of the wall clocks | One slow clock beside a dead replica would stop the time, and with it quotas and the fixed cadence |
| Advance by the median of three elapsed times | With one fast clock the median is the larger of two noisy values, so it drifts |
| The leader steps down when both peers disagree | Beside a dead replica it cannot tell who is wrong, and each of its terms would gain the tolerance again |

**Cost.** After a pause of over 2 s, checkpoints wait for one round of samples. Beside a dead replica, a slow peer holds the time back. The first estimate of that, at most 4 s, was wrong: see [A241](A241-slow-follower-holds-time.md).

**Tests.** `leader_clocks_with_any_rate_or_jump_keep_the_time_within_seconds_of_the_peers`, and in the simulation `a_jump_of_both_clocks_of_one_replica_does_not_move_checkpoint_time` and
`a_leader_whose_clocks_run_fast_does_not_move_checkpoint_time`. The random fault "wrong clock" now moves an aggregator replica's monotonic clock too.

One case of `one_wrong_clock_has_no_effect` required the time to advance without any peer's sample, which is this bug. It moved to `time_stands_still_without_a_recent_sample_and_then_makes_up_for_it`.
