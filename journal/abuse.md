# Honest latency under abuse

The target: at 300 chains and 15,000 transfers/s, the p99 of the `abuse` scenario is within 100 ms of `abuse-baseline`'s.
At c3c9e0b, on a quiet 32-core machine, p50 and p99 were 223 and 1,037 ms, against 93 and 251 ms.

All other figures are single runs with seed 7003 on a 32-core machine that compilers kept at a load of 40 to 150. In the runs
marked *weighted*, the benchmark's session had a scheduler autogroup nice value of -15. Without that, latency mostly followed the other
programs: two runs of the unread streams, with different builds, had a p99 of 296 and 810 ms.

## Bisection

Each run used `--scale 0.2 --duration-s 10` and a subset of `faults.csv`. The baseline's p99 was 100 ms, weighted.

| Abuse | p99 | Cost |
|---|---|---|
| Altering relayer | 188 ms; 427 ms in the first second, and about 105 ms later | To move the chains to it, the benchmark killed every relayer for 250 ms |
| Unread streams | 111 ms, weighted | 6.6 CPU seconds in one gateway |
| Idle connections | 149 ms | A whole core of the load generator. Over half of its samples were in `bind`, searching for a free port. |
| Large reads | 118 ms | 0.6 cores in the chain's sequencer |
| Large claims | 124 ms, weighted; 152 ms from the target chain | 4.7 CPU seconds in one gateway, and 6.3 in the load generator |
| Large claims, oversized errors and the dead chain | 260 ms; 500 ms on the claims' chain | Also 4.7 CPU seconds in the lying chain |
| Finished operations | 211 ms | Below the noise |

## Changes

| Change | Gain |
|---|---|
| A client's text pages are encoded one at a time | In a unit test, at most 1 page precedes another task, instead of 300 |
| Subscribers share a page's encoding | With the previous change, the streams cost the gateway 3.4 CPU seconds instead of 6.6. The p99 at this scale is unchanged. |
| A large claim that fails holds its items for 1 s | At most 16 a second reach the chain. The effect on latency was not measured separately. |
| Benchmark: idle connections use fixed ports | All 9,000 are opened; some runs had opened 1,232 or 1,806. With all abuse, the generator used 17 CPU seconds instead of 21. |
| Benchmark: for a lying relayer at time 0, the relayers restart before the clock | With all abuse, the first second's p99 fell from 403 to 218 ms. This corrects the measurement: an outage of every relayer costs what it did. |

Without the change for claims, these took the p99 with all abuse from 234 to 165 ms at this scale, weighted. The earlier build also
lacked unrelated commits of about 25 minutes.

## Full size, after the changes

Each run is weighted, and 30 s unless stated. They are listed in order, and all checks passed.

| Run | p50 | p99 | Epochs | Busy cores of the machine |
|---|---|---|---|---|
| `abuse` | 212 ms | 649 ms | 101,000 | 31.7 |
| Baseline | 90 ms | 300 ms | 144,000 | 29.5 |
| Baseline and 3 spinning processes | 94 ms | 188 ms | 144,000 | 27.4 |
| `abuse` | 132 ms | 324 ms | 125,000 | 25.8 |
| `abuse` without finished operations, 12 s | 103 ms | 256 ms | | 20.7 |
| Baseline | 85 ms | 154 ms | 146,000 | 21.5 |

**The target is not met: the last pair's p99 is 324 ms against 154 ms.** In a typical second, p99 is about 240 ms with abuse and 125 ms without.
The first second, in which every destination leaves the altering relayer, has 462 ms.

## What is left

- Spinning processes do not reproduce the delay, so the abuse's CPU time alone does not explain it. With abuse, chains seal fewer epochs. That
  suggests that they [lengthen their intervals](hub-latency.md#batching-under-load), but the factor was not recorded.
- Chain 0, which gets the streams and finished operations and sends 30% of the rows, has a p99 of 358 ms. Chains 1 to 5 have 250 to 300 ms.
  Without the finished operations (30,000 a second), chain 0 is like the others, so those are the first suspect. That run also had the quietest machine.
- A gateway skips an oversized reply without buffering it, but decrypts it, at any rate. Suspending calls to such a chain was
  rejected: one honest reply above its bound would then let a client block the chain.
- Destinations do not return to the altering relayer, as was first suspected: its penalty lasts an hour.
