# Batching on the host's load

## Problem

[The overload delay](../measurements/many-chains.md#the-overload-delay) started at 50,000 exits a second in the whole network and a wake-up delay of 0.3 ms. Both thresholds failed:

- On 24 hosts the network was always that busy, so epochs were up to 400 ms longer while a third of the CPU was idle.
- Small clients, or thousands of chains, saturate a machine at 15,000 transfers/s. The delay never started there, and its 400 ms would be too short for 4,000 chains.

## The first controller, since replaced

A sequencer adds the longer of two delays: [that of its own queues](batching-policy.md), which is unchanged, and that of its host. The latter uses only [the host's measure](../replication/host-load.md).

| Rule | Why |
|---|---|
| It rises only while under a tenth of the CPU is spare, and steers toward that tenth | A delay on a host with idle cores gains nothing. The target needs no rate, and no cost of an epoch. |
| It changes the epoch's interval by a factor | The CPU time of epochs is inversely proportional to their interval, so the loop's gain is the same for 300 and 4,000 chains |
| It steers only while the nodes use 60% of the busy time | Beside other busy programs no delay frees a core. An earlier controller without this rule raised `busy-neighbours`' p99 from 351 to 943 ms. |
| Otherwise it is ten times the CPU delay beyond 1 ms | A node that was started by hand knows only its own CPU time |
| It reaches 2 s only for batches of under 64 items, and otherwise 500 ms | An epoch's fixed 3.8 ms is the cost of about that many transfers |

The nodes' CPU time needs no scan of `/proc`. Each node adds its own to the host's page as it works, with one system call at most every 250 ms.

### Its measurements

Models made these. In a unit test's model of 32 cores, with 3.8 ms an epoch and a lagging measure, 1,000, 2,000 and 4,000 chains at 15,000 transfers/s settle between 26 and 31 cores within 30 s.
**That is arithmetic, and no run with thousands of chains was made.**

One run had both builds at once, each with 10 chains and the hub on one core of a machine that was busy with compilers. The new build also had [the bounds in time](../network/overload-bounds-in-time.md), which refused nothing at the first rate.

| Offered | | `9a4b1f3` | New |
|---|---|---|---|
| 6,000/s, the second 6 s | Epochs a second | 25 | 17 |
| | CPU of chains 1 to 9 | 0.73 cores | 0.59 cores |
| | p99 | 2.1 s | 1.7 s |
| 9,000/s, the first 6 s | p99 | 4.0 s | 1.7 s |

## One interval for the host

At full size that controller was worse than release 0.3.0: `highest-rate` had a p99 of 8 to 12 s (H122). A trace of the host's spare CPU, every 50 ms, showed why.

- **Queues grow long before the last core is busy.** On 32 virtual cores, `peak` had a p99 of 103 ms with 35% spare, 170 ms with 30% and 230 ms with 21%. With 1,000 chains a certificate took 55 ms at 24% spare,
  so a controller that waits for 10% never started. Why the kernel leaves those cores idle was not traced.
- **The measure lagged.** A mean with a half-life of 750 ms needed 1.5 s to fall below the target, and the busiest chain built its backlog meanwhile.
- **Each sequencer integrated alone,** and only at its own commits.

The host's meter now computes one interval, which every sequencer reads at each step.

| Rule | Why |
|---|---|
| 25 ms at 36% spare, doubled for each 4% less | No one target fits. The peak needs 35% spare and a short interval, and 200,000 transfers/s did best at 20% and about 400 ms. A fixed mapping also has no integral to unwind. |
| It approaches that with a time constant of 300 ms plus four intervals | With 200 ms plus two, the unit test's model swung between 24 and 47 ms |
| It rises only while the host commits 25 epochs a second for each core that is not stolen | Otherwise a flood of reads would give quiet chains 2 s for no gain |
| It rises only while the nodes use 60% of the busy time | As before |
| A batch of 32 items at 25 ms, or four times as many at twice the delay, waits a third as long | 91% of the peak's slowest 1% were the busiest chain's, whose epochs take longer in every stage. Only a few chains reach the count, so the epochs did not increase. |
| A gateway spaces a chain's batches by a quarter of the interval | With 60 chains, a batch of small clients had hardly more than one call |

### Runs

A model made these, on 32-core AMD EPYC virtual machines without other work, with [switches](../../experiments/epoch-interval) in one build. **Each figure is one run** of 12 to 14 s, and the rounds A to C had different machines. They
skipped the final balance reads and the audits. Round C also has other changes of that day: the packed stream, and headers that checkers submit.

| `highest-rate`, 200,000/s | Round | p50; p99, ms | Epochs | `OVERLOADED` |
|---|---|---|---|---|
| The first controller, [earlier](../measurements/after-pushed-delivery.md#a-regression-on-a-saturated-machine) | | 1,296; 8,233 | 32,912 | 734,477 |
| The same with [a queue of 5 s](../network/overload-bounds-in-time.md#tuning-on-real-load) | A | 1,703; 8,536 | 29,809 | 61,538 |
| And one fast integrator for the host, toward 10% spare | A | 1,422; 4,657 | 31,411 | Under 20 |
| Toward 30% while any chain has a backlog | A | 703; 2,207 | 18,614 | Under 20 |
| That, no delay for batches of 1,000 items, and twice the work limit | A | 651; 3,010 | 16,250 | Under 20 |
| The mapping, shorter large batches and a queue of 4 s | B | 524; 2,249 | 21,552 | Under 20 |
| And the gateway's spacing | B | 552; 2,919 | 20,943 | Under 20 |
| That with 25 ms at 32% spare | B | 618; 2,557 | 22,199 | Under 20 |
| **As built** | C | **384; 2,134** | 26,804 | Under 20 |

| `peak` | Round | p50; p99, ms | Steady seconds' p99 | Epochs |
|---|---|---|---|---|
| The first controller | A | 87; 150 | 125 to 137 | 63,712 |
| The mapping and shorter large batches. The interval was below 40 ms outside the bursts, so the gain is the latter's. | B | 79; 132 | 114 to 122 | 63,410 |
| With `seal_delay_ms` 25 | B | 70; 149 | 92 to 107 | 76,166 |
| That, the spacing, and 25 ms at 38% spare | B | 72; 140 | 95 to 111 | 73,535 |
| **As built** | C | **77; 120** | 114 to 120 | 64,296 |

| `peak --chain-count 1000` | Round | p50; p99, ms | Steady seconds' p99 | Epochs |
|---|---|---|---|---|
| The first controller, which never started | A | 261; 581 | 273 to 451 | 85,713 |
| No delay for a sequencer's own queue, with 6% stolen | A | 604; 1,396 | | 69,748 |
| The mapping and the spacing, with `seal_delay_ms` 25 | B | 222; 596 | 260 to 329, and 728 in one second without a burst | 75,612 |
| 25 ms at 40% spare, with 4% stolen | B | 316; 591 | 391 to 528 | 60,037 |

### What stands in the way

- **The peak's 100 ms** needs `seal_delay_ms` 25, which gave 92 to 107 ms in steady seconds. A burst then left 32% spare, its p99 was 147 to 171 ms, and bursts hold a fifth of the rows. So the default stays 40 until an epoch costs less.
  Round C's bursts had 127 ms at 40, so measure 25 again.
- **1,000 chains gain nothing in the p99.** They need an interval of 70 to 80 ms to keep 30% spare, and a transfer waits for two. No rule of batching reaches 250 ms at that cost of an epoch.
- **At 200,000/s the tail is the busiest chain in a burst,** which offers it 120,000 a second. Other seconds have a p99 of about 500 ms.
- The constants come from one type of machine. The delay of a sequencer's own queues still applies on an idle host, when its disk or the hub is slow.

### Wrong guesses

- The nodes seemed to use only 44% of the busy time, which would have disabled the controller. The trace had averaged two meters, one of them the benchmark's own.
- With `--load-cores`, the benchmark had moved its supervisor's meter to the load generator's cores. So earlier runs with that option steered by the wrong cores.
