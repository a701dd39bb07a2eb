# The signing fence of a recovery followed one wall clock

**Found by** an independent tester, a model, with `recovery/fence_follows_wrong_clock.py`, which is also a test.

**Symptom.** With the aggregator's leader an hour behind, anyone could replay a lost wallet rule. With it an hour ahead, the authority's rules got `UNAVAILABLE`, also once the clock was right.

**Cause.** The fence is the loss's `accepted_at_ms`, which was the leader's wall clock.

**Fix.** That time is the median of the three replicas' wall clocks, or the later of two. Checkpoint time was rejected by reasoning: after a cut that is over an hour old, one wrong clock keeps it behind until `set-time`.

**What is left.** While one replica is down, a clock that is ahead still sets the fence, as the script shows with `--ahead --replica-down`. Refusing `accept-loss` while two clocks disagree was tried, and failed the simulation's test of a recovery beside a slow clock and a dead replica.

**Test.** `a_loss_has_the_median_of_three_clocks_or_the_later_of_two`.
