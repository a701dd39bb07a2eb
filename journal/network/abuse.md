# Honest latency under abuse

The target: at 300 chains and 15,000 transfers/s, the p99 of the `abuse` scenario is within 100 ms of `abuse-baseline`'s.
At c3c9e0b, on a quiet 32-core machine, p50 and p99 were 223 and 1,037 ms, against 93 and 251 ms. The [second round](#second-round) met it.

The first round's other figures are single runs with seed 7003 on a 32-core machine that compilers kept at a load of 40 to 150. In the runs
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

**The target was not met: the last pair's p99 is 324 ms against 154 ms.** In a typical second, p99 is about 240 ms with abuse and 125 ms without.
The first second, in which every destination leaves the altering relayer, has 462 ms.

## What the first round left

- Spinning processes do not reproduce the delay, so the abuse's CPU time alone does not explain it. With abuse, chains seal fewer epochs. That
  suggests that they [lengthen their intervals](../chain/batching-policy.md), but the factor was not recorded.
- Chain 0, which gets the streams and finished operations and sends 30% of the rows, has a p99 of 358 ms. Chains 1 to 5 have 250 to 300 ms.
  Without the finished operations (30,000 a second), chain 0 is like the others, so those are the first suspect. That run also had the quietest machine.
- A gateway skips an oversized reply without buffering it, but decrypts it, at any rate. Suspending calls to such a chain was
  rejected: one honest reply above its bound would then let a client block the chain.
- Destinations do not return to the altering relayer, as was first suspected: its penalty lasts an hour.

## Second round

The scenario now also has a slow host name, blocked logs, a resumed payout to the dead chain, and a backlog of 722,000 exits. The
backlog's source is a dishonest chain, so `abuse` measures its effect on the other chains. Fresh transfers from the same source are
tested in `crates/relayer/tests/delivery/isolation.rs`.

### Result

`1b4bc6cb`, 300 chains, 15,000 transfers/s for 30 s, on an otherwise idle 32-core AMD EPYC virtual machine that also ran the abusers.
The runs alternated, and every check passed.

| Seed | `abuse-baseline` p50, p99 | `abuse` p50, p99 | Increase of p99 | Worst chain's p99 | Virtual CPUs' wait for the host |
|---|---|---|---|---|---|
| 7001 | 85, 131 ms | 88, 144 ms | 13 ms | 147 and 247 ms | 1.0 and 3.2 s |
| 7002 | 85, 129 ms | 90, 154 ms | 25 ms | 142 and 229 ms | 1.5 and 12.1 s |
| 7003 | 83, 127 ms | 89, 157 ms | 31 ms | 137 and 251 ms | 0.6 and 5.5 s |

The first second has a p99 of 239 to 253 ms: every abuser starts, and destinations leave the altering relayer. The abuse takes 3.3 to 3.9
cores beside the baseline's 14 to 15.

### Causes

Single runs on one 8-core virtual machine, with `--scale 0.2 --duration-s 15`. The abuse is not scaled, and the machine's speed varied:
its baseline had 129 to 215 ms, and once 450 ms.

| Abuse, at `cd4a3203` | p99 | Epochs |
|---|---|---|
| None | 129 and 129 ms | 13,000 |
| Idle connections, relayer, lying chain, large reads or unread streams | 130 to 139 ms | 12,900 to 13,000 |
| Finished operations | 169 ms | 12,700 |
| Large claims | 171 ms, with a maximum of 1.2 s | 12,700 |
| All | 344 and 576 ms | 10,200 and 8,100 |

No abuse explains the sum. Together they took most of the idle CPU time, and the [batching controller](../chain/batching-policy.md) then lengthened every
chain's epochs. `d1edaa32` removed that. With all abuse this machine still had 456 to 567 ms afterwards, and about 7.8 of its 8 cores
were busy. With 15 chains at 15,000 transfers/s it had 237 ms against 122 ms, and no single abuse added more than 22 ms.
So the target needs idle cores, which the bounds cannot provide. The changes' shares of the full-size gain were not measured separately.

### Changes to the product

| Change | Why | Gain on the 8-core machine |
|---|---|---|
| A client that has used half of its allowance for repeated submissions pays in advance | The limiter admitted any call while one token was left, and a charge left no debt. It refused none of 527,000 repeats in 20 s. | At full size it refuses 92% of 1.5 million. Alone, this abuse added 40 ms before, and 6 ms after with 15 chains. |
| The burst of 400,000 applies only in a sequencer's first 5 s | It exists for a failover's retries | Not measured separately |
| Large request bodies are read at 32 MiB/s for each client | A body was copied and decoded before any limit could refuse it | The claims cost a gateway 0.07 cores instead of 0.28 |
| `TCP_NOTSENT_LOWAT` of 256 KiB | The kernel took 4.2 MB for each unread stream, and now 0.4 MB | The streams cost a gateway at most 0.03 cores instead of 0.28 |

Charging only failed uploads would spare honest clients, but a batch reports its failures inside a successful response. Clients that need
more than 32 MiB/s have `SubmitStream`. Prepayment by every client would also bound the first burst, of up to 32,768 items, but would refuse an honest payout's.

### An error in the benchmark

`large_claims` made its first call with one of the load's clients. The new connection's task therefore ran on the abuser's thread, and
carried half of the honest manual claims, which are 2% of the rows. With 9 chains the slowest row took 1,942 ms, and 147 ms after the fix.
Every earlier figure of `abuse`, and every 8-core figure above, includes this error.

## Sick nodes

`sick-aggregator` seemed to have a p99 of 2.9 s from 4 to 9 s after the stalled disk resumed. That was the report's window before the
next fault, the leader's isolation. Rows in flight at its start waited for the hand-over, and were over 1% of the window. By second, only the
last one was slow. The window now counts a row's time only until the fault.

One run each of `1b4bc6cb` at full size, on the 32-core machine above, with seed 7004. No chain missed its deadline.

| Scenario | Fault | p99 in the next 5 s | Other chains, or the 5 s before |
|---|---|---|---|
| `sick-sequencers`, 30 s; p99 1,502 ms | Stalled disk | 269 ms | 123 ms |
| | Crash of the sequencer, or of a follower, beside a dead replica | 265 ms, 133 ms | 123 ms |
| | Sequencer without the aggregator, or the checkers | 3.4 s each | 123 ms |
| | Sequencer without the relayers | 6.6 s | 123 ms |
| `sick-aggregator`, 54 s; p99 2,439 ms | Stalled disk | 210 ms | 129 ms |
| | Isolated leader | 2.9 s | 128 ms |
| | Crash beside a dead replica | 409 ms | 130 ms |

An isolated leader's time is that of [its tests](../replication/leader-fitness.md): up to 1 s to the next one, a timeout of 1 s, and the same test again. A
sequencer pings relayers only every 4 s. These runs are shorter than the scenarios' defaults, so the outages weigh more in the overall p99.

## Retirement proofs

`recovery-drill --scenario peak --scale 0.1 --duration-s 30` on an 8-core virtual machine, alternately with seeds 1 to 3. The step that
exports, audits and reconciles took 17.1, 16.5 and 16.4 s at `cd4a3203`. With ranges of 256 checkpoints it took 1.9, 1.9 and 1.8 s. The builds also
differ in unrelated commits. It was not run again at 300 chains.
