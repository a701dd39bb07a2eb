# A241: beside a dead replica, a follower's slow clock held checkpoint time back

**Found by** an independent tester, a model, with `system-tests/api/slow_follower_clock_holds_time.py`. It was a regression of [A208](A208-leader-clock-moves-time.md)'s fix, and in no release.

**Symptom.** Checkpoint time was 47 s behind after 60 s, with no `time_lag`, and a withdrawal got a receipt 35 s after its `valid_until_ms`.

**Cause.** The later peer's clock caps the time, also if it is the only peer. The cap kept the distance at 1 s, so the 5 s limit never released it. The leader still counted as caught up, so expiry and lag used the earlier of two clocks.

**Fix.** When a single peer caps the time, the time needs a new confirmation, as after an election. Until then expiry and lag use the later clock. Two clocks that agree again may step by what the cap withheld.
Dropping the cap for a single peer would bring A208 back beside a dead replica: two clocks cannot tell a slow peer from a fast leader.

**Cost.** While they disagree, an operation that has expired by the later clock only gets a retriable `UNAVAILABLE`, and `status` reports `time_lag` above 10 s. That includes a leader whose clocks run fast or jump beside a dead replica.

**Tests.** That script, and `time_that_a_single_slow_peer_withholds_counts_as_lag_until_two_clocks_agree`.
