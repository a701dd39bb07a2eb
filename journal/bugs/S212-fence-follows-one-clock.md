# The signing fence of a recovery followed one wall clock

**Found by** an independent tester, a model, with `recovery/fence_follows_wrong_clock.py`, which is also a test.

**Symptom.** With the aggregator's leader an hour behind, anyone could replay a lost wallet rule. With it an hour ahead, the authority's rules got `UNAVAILABLE`, also once the clock was right.

**Cause.** The fence is the loss's `accepted_at_ms`, which was the leader's wall clock.

**Fix.** That time is the median of the three replicas' wall clocks, or the later of two within 5 s. Checkpoint time was rejected by reasoning: after a cut that is over an hour old, one wrong clock keeps it behind until `set-time`.

**Cost.** `accept-loss` is refused while one aggregator replica is down and the clocks of the other two disagree.

**Test.** `no_single_wall_clock_sets_the_time_of_a_loss`.
