# An expired operation executed just after a suspension of the aggregator

**Found by** a developer, a model, after adding a suspension of all the aggregator's machines to the simulation and tightening its check of expiry from 15 s to 2 s.

| How it showed | Cause | Fix |
|---|---|---|
| For up to a second after the machines resumed, an operation that had expired 10 s earlier executed | The leader judged the age of its last checkpoint by its monotonic clock, which had stood still | A jump of its wall clock voids the last report and the samples. It samples again and proposes a checkpoint before it reports the time. |
| With one slow clock and one dead replica, that lasted until `set-time` | A leader that had caught up once trusted the earlier of two clocks | After a jump, the time needs a new confirmation. The earlier of two clocks gives it only if it agrees with checkpoint time. |

Three clocks that disagree now step to the earliest after an outage, within the limits for two that agree. With clocks 2 s apart, operations
otherwise waited for as long as the outage had lasted.

**What failed.** The first draft used the later of two clocks whenever the earlier differed from checkpoint time. That stopped operations while checkpoint time was
10 s ahead, and it forgot a suspension once the time had slewed to the slow clock.

**Not shown on real processes.** `api/suspended_aggregator_expiry.py` without its wait of 4 s got `EXPIRED` from the unfixed build in 3 of 3 runs.

**Cost.** After a jump of the leader's wall clock, checkpoints wait for one round of samples: up to 2 s beside a silent replica.

**Not covered.** A suspension during which the leader's wall clock stood still too. It notices with its next samples and checkpoint, within about 1.5 s, and
only if both other clocks ran on.

**Tests.** In the simulation's `time.rs`, each failed without the fix: `no_expired_operation_executes_just_after_a_suspension_of_the_aggregator`,
`a_slow_clock_beside_a_dead_replica_does_not_hide_a_suspension` and `clocks_that_are_seconds_apart_step_to_the_earliest_after_an_outage`.
The second case of `an_operation_that_has_expired_by_most_clocks_waits_for_the_operator` had the clocks of that last test, and now has a slow one among them.
