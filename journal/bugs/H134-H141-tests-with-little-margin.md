# H134 and H141: two tests with little margin

Both tests keep their limits. All figures are simulated times.

## H141: a withdrawal on slow disks

With syncs of 1 to 5 s on every replica and an election in each group, a withdrawal took up to 57 s, against the test's 60.

**Cause.** The leader gave up on an append after 3 s, but a follower's answer waits for up to two syncs. The repeated append waited for the entries that had arrived since, and timed out too.
In seed 7 the aggregator committed nothing for 15 s.

| Change | Median and maximum of 24 seeds |
|---|---|
| Before | 22 s, 57 s |
| A new sequencer waits 9.5 s instead of 5 s for the aggregator's time, which needs a commit. This was the first guess. | 22 s, 63 s |
| And the leader waits 9 s longer for a follower whose heartbeats report stalled syncs | 17 s, 26 s |

A longer timeout for every follower was rejected: it is what finds a link that loses large packets.
Test: `an_aggregator_whose_every_sync_takes_seconds_commits_within_two_of_them`.

## H134: a sequencer without the relayers, on an overloaded host

The benchmark's test failed once at a load average of 100. `set_cpu_delay` reproduces that. Congestion stretched the symptom from 0.9 to 3 s, and added a third round of probes.

| Time to the credit, 5 to 10 seeds | The source is cut off: 4 ms for a CPU | 15 ms | The destination: 4 ms | 15 ms | Needless handovers in 160 stalls of all relayers |
|---|---|---|---|---|---|
| Before | 8.3 to 9.2 s | 10.4 to 11.1 s | 11.5 to 12.3 s | 14.6 to 15.4 s | Not measured |
| A symptom after at most 1.5 s, and two rounds. Chosen. | 5.8 to 6.5 s | 7.6 to 8.4 s | 8.3 to 10.0 s | 12.2 to 13.2 s | 0 |
| The same with one round | 4.6 to 5.4 s | 6.4 to 7.4 s | 7.2 to 8.9 s | 10.9 to 11.9 s | 27 |

One round seemed safe, because a probe counts late answers to the previous one. It was not. A chain that only receives first needs the source's notice, which congestion delays by up to 4 s, so that stays a known issue.
The benchmark's chains all send. Tests: `a_sequencer_on_an_overloaded_host_hands_over_well_within_the_deadline_without_the_relayers`, and `starved_relayers_move_no_sequencer` for the rounds.
