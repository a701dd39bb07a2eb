# 300 busy chains on one machine

**Problem.** `bursty-rate` should settle 300,000 transfers a second on 32 cores with a p99 of 2 s, and write 1.5 kB for each. It misses both.
The first sections are of experiments that were not adopted. [The overload delay](#the-overload-delay) is, and brings 170,000/s back to about the p99 of release 0.1.0.

**Method.** A 32-core AMD EPYC virtual machine that also ran compilers and tests. "Other cores" is what those took during the load. Runs are 15 or 20 s, of `0dea60a`
with frame pointers and a switch for each variant. They skipped the audit, and passed every other check.

## Roofline

32 cores give each of 300,000 transfers 107 µs, and [bursts](../chain/chain-throughput.md#what-limits-the-next-tenfold) leave about 70 of them. 16 chains already need 104 µs with the load generator.
So no batching policy reaches the target by itself.

| Offered, one run each | Other cores | p50 | p99 | A quiet chain's epoch | CPU for a transfer: all roles, and chains | Written |
|---|---|---|---|---|---|---|
| 80,000/s | Under 1 | 176 ms | 1,373 ms | 52 to 84 ms | 382 and 281 µs | 5.6 kB |
| 170,000/s | 0 to 5 | 1,308 ms | 5,231 ms | 98 to 163 ms | 188 and 142 µs | 3.5 kB |

The second run credited 179,000 to 206,000 a second over its last 10 s, and its load generator fell behind. Chain 0's three replicas got 1.1 to 1.5 cores, and the 250 quietest chains
13 to 17, for a quarter of the exits. In its profile, the 290 quietest had 66% of the samples:

| Their work | Share of all samples |
|---|---|
| Applying, on three replicas | 13% |
| Building and verifying [blocks of history](../chain/compact-history.md), on three replicas | 12% |
| The sequencer, with signatures | 9% |
| Connections, reads and polling | 7% |
| Raft and its log | 3% |
| Flushes | 2% |

Page faults were 9% of all samples, and nearly a third of them came from building blocks.

## A longer delay under lasting overload

A quiet chain's epochs queue for so little that the [policy](../chain/batching-policy.md) adds only about 100 ms. The experiment added a second delay while the sequencer's thread waited for a CPU: 16 times
the queueing beyond a tolerance and 60 µs a KiB, up to 450 ms. It rose with a half-life of 0.7 s, and fell with one of 2 s.

Four variants of `--scale 0.2` ran at the same time, each on its own six cores, which other programs saturated.

| | Chains' µs a transfer | Written, kB | p99, ms |
|---|---|---|---|
| `bursty-rate` at 15,000/s, without it | 183, 178, 179, 179 | 4.1 to 4.2 | 1,483, 2,243, 2,037, 1,845 |
| A tolerance of 30 ms | 151, 148, 165, 148 | 3.3 to 3.5 | 2,311, 2,118, 3,407, 2,845 |
| `peak`, without it | 687 | 9.4 | 436 |
| Tolerances of 15, 30 and 45 ms | 480, 532, 596 | 6.9, 7.3, 8.2 | 530, 578, 527 |

It saves 15% of the chains' CPU, but other programs take what it saves, and the p99 is worse. A sequencer's own queueing does not tell it who is using the CPU.

At full size and 170,000/s, quiet epochs grew to 330 to 630 ms. That run had 6 to 13 other cores, cost the chains 141 µs a transfer, and had a p99 of 20.8 s.
On a machine that ran nothing else, [it failed too](#the-overload-delay).

## Fewer blocks

An epoch of up to 256 KiB joins a block, which each replica executes again. The same four-way comparison at 34,000/s, which overloaded every variant, one run each:

| Largest epoch in a block | Longer delay | Chains' µs a transfer | Stored, B |
|---|---|---|---|
| 256 KiB | No | 106 | 1,483 |
| 32 KiB | No | 93 | 1,500 |
| 256 KiB | Yes, from 15 ms | 95 | 1,528 |
| 64 KiB | Yes, from 15 ms | 90 | 1,444 |

The limit decides the archive's bytes, which must be equal on all replicas and releases. A lower one would probably also store more at `peak`, which was not measured. The way to get
this gain is a log entry in which a loaded sequencer names the epoch's form.

## Far beyond capacity

With about 12 cores for 150,000/s, 28 destinations left an honest relayer because their rescans credited exits first, 80 reached no relayer for 5 s, and 27 leaders handed over.
Each move renews a subscription at every source. That run was stopped before its checks. The run at 170,000/s above logged no warning.

## The three scenarios

`a8b596c` with `--duration-s 10 --seed 3`, one run each, with audits. "Stolen" is the cores' wait for the virtual machine's host. The load generator fell behind in each.

| Scenario | Other cores, and stolen | Settled | p50 | p99 | CPU and writes for a transfer | Peak PSS | Result |
|---|---|---|---|---|---|---|---|
| `bursty-rate` | 1 to 3, and up to 3 | All in 21.7 s | 3.8 s | 13.6 s | 180 µs, 3.2 kB | 15.8 GiB | Passed |
| `invalid-signatures` | Under 1, and none | All in 15.6 s | 2.5 s | 8.4 s | 149 µs, 3.2 kB | 14.6 GiB | Passed |
| `bursty-overload` | Up to 10, and up to 4 | 5.38 million in 45.8 s, with 563,650 unfinished | 19.5 s | Infinite | 188 µs, 3.0 kB | 23.4 GiB | Inconclusive, without a violation |

## The overload delay

At `cd534d4`, `highest-rate --rate 170000` had a p99 of 5.5 to 9.8 s and took 640 to 710 CPU seconds on the nodes. Release 0.1.0 had 1.6 to 2.2 s and 480, apart from one outlier.

**Method.** That scenario with `--duration-s 20 --seed 1`, on three fresh 32-core AMD EPYC virtual machines that ran nothing else, A, B and C. Each row is one run of a build with a
switch for each variant. These runs skipped the final reads and the audits. All have the [balanced lanes and the presized recording](#smaller-changes). Neither `cd534d4` nor 0.1.0 ran on these machines.
"Cold" is a machine's first run at this rate, whose 18 GiB are touched for the first time. C's memory was touched beforehand.

| Machine | Delay | Other changes | Nodes' CPU, s | p50, ms | p99, ms |
|---|---|---|---|---|---|
| A, cold | 16 times the queueing, as [above](#a-longer-delay-under-lasting-overload) | | 680 | 3,188 | 13,172 |
| A | The same | No blocks from 16 KiB on | 605 | 1,328 | 9,789 |
| A | Always 400 ms more | The same | 485 | 977 | 5,545 |
| A | The same | Also sleeping through batches of 511 items, and calls spaced by 8 ms | **454** | 707 | **1,534** |
| A | The same | Also mimalloc without huge pages in every replica | 470 | 755 | 1,926 |
| B, cold | 16 times the queueing, and kept while the thread waits for a CPU | Marked epochs and sleeping | 616 | 2,898 | 16,702 |
| B | The same | Also calls spaced by 8 ms | 571 | 1,018 | 6,714 |
| C | **Waits for a CPU in a busy network** | Marked epochs and sleeping | 520 | 878 | 3,805 |
| C | The same, two runs | Also a spacing that grows with the cube of the calls | 506, 508 | 741, 690 | **2,072, 1,983** |

So long epochs save 20%, skipping blocks up to 11%, and sleeping with the spacing 6%, of which the spacing has about 2.5. The 11% include the gain from warm memory, and blocks were 10% of a profile.
Skipping them stored 4% more in one pair of runs on a busy machine.

### Why a chain's own queueing fails

Both rules that follow queueing left the machine saturated. The scheduler serves short tasks first, so quiet chains queued too little to keep long epochs, while chain 0's p99 was 8 to 19 s. The mean wait of a
quiet leader's wake-up does not separate the cases either:

| | `shifting-peak` | `busy-neighbours` | 170,000/s with 400 ms | 170,000/s, saturated |
|---|---|---|---|---|
| Wait, ms | 0.22 to 0.24 | 0.40 to 0.45 | 0.58 to 0.72 | 1.0 to 1.5 |

The delay must stay at 0.6 ms and must not start at 0.45 ms, and each chain's estimate is noisy. Nor does its own rate tell: chain 10 at the peak is as busy as chain 100 here.

What differs is the whole network's rate, and a destination already knows it. Each verified bundle names its source's last position, which counts the exits to every destination.
So the delay rises while those positions together advance by 50,000 a second and the thread waits for a CPU. A source counts for at most 12,500, so spam cannot start it, and neither can `peak`
with its bursts. It needs no message and no machine-wide counter. The two thresholds were chosen on this type of machine.

| Not built | Why |
|---|---|
| The nodes' share of the machine, from the supervisor | It is the machine-wide controller again, and a node that is started by hand would lack it |
| The sources' stage durations, which bundles carry | They rise only once a backlog exists, and they include the sources' own delay |
| A low priority for followers' applying | A thread cannot raise its priority again, and one that holds the state's lock would delay a failover beside other busy programs |

C ran with a threshold of 0.4 ms and a half-life of 2 s for the fall. Its steady seconds had a p99 of 0.9 s instead of the 1.1 s of a constant delay, so some chains kept shorter epochs, and it took 12% more CPU. The adopted
0.3 ms and 4 s lie between those two. The adopted spacing is linear from the tenth call on, so that the peak's seven calls in flight are not affected, and is about the cubic one for an epoch of 400 ms.

The adopted values have [alternating runs against 0.1.0](measurements-0.2.md#after-the-overload-delay). They first ran at 170,000/s beside compilers that took 11 cores. That run passed every check and audit, with 506 CPU seconds on the nodes,
2.9 kB written and 1.65 kB stored a transfer, and a p99 of 18.9 s.

### Other rates

Machine C, for 15 s, one run each:

| Offered | Spacing | Nodes' CPU, s | p50, ms | p99, ms | Written |
|---|---|---|---|---|---|
| 90,000/s | As before | 380 | 282 | 738 | 4.3 kB |
| 200,000/s | As before | 415 | 988 | 4,864 | 2.9 kB |
| 200,000/s | Cubic | 409 | 878 | 4,081 | 2.9 kB |

At 200,000/s the steady seconds have a p99 of 1.0 to 1.2 s, and the burst's backlog takes 6 s to clear. **So the highest rate with a p99 of 2 s is about 170,000/s**, at 3.05 kB written.

### Smaller changes

| Change | Evidence |
|---|---|
| The load generator balances chains over twice as many lanes | By chain id, one of eight lanes had chain 2 on top of its share. In a run with a constant delay it was 13 s behind, and its chains were the eight slowest sources. Since then, that lag is 0.8 to 2.9 s in such runs. |
| A Merkle map sizes its table of visited nodes before a recording | Growing hash tables, this one among them, were 1.8% of a profile. Not measured alone. |

### What is left

With long epochs the profile is flat. On a busy machine with a constant delay, the chains had 77% of the samples, the load generator 9%, the gateways 6%, the relayers 4% and the checkers 3%. Applying was 17%,
signatures 3%, and preparing new pages 13%, over half of it for the huge pages of the busiest replicas. The nodes' PSS grows to 12 to 16 GiB, and a cold machine pays most for that. Neither that growth nor the
log as the archive, which the target of 1.5 kB needs, was worked on.
