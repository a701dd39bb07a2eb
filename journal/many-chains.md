# 300 busy chains on one machine

**Problem.** `bursty-rate` should settle 300,000 transfers a second on 32 cores with a p99 of 2 s, and write 1.5 kB for each. It misses both,
and neither change below is adopted.

**Method.** A 32-core AMD EPYC virtual machine that also ran compilers and tests. "Other cores" is what those took during the load. Runs are 15 or 20 s, of `0dea60a`
with frame pointers and a switch for each variant. They skipped the audit, and passed every other check.

## Roofline

32 cores give each of 300,000 transfers 107 µs, and [bursts](chain-throughput.md#what-limits-the-next-tenfold) leave about 70 of them. 16 chains already need 104 µs with the load generator.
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
| Building and verifying [blocks of history](compact-history.md), on three replicas | 12% |
| The sequencer, with signatures | 9% |
| Connections, reads and polling | 7% |
| Raft and its log | 3% |
| Flushes | 2% |

Page faults were 9% of all samples, and nearly a third of them came from building blocks.

## A longer delay under lasting overload

A quiet chain's epochs queue for so little that the [policy](batching-policy.md) adds only about 100 ms. The experiment added a second delay while the sequencer's thread waited for a CPU: 16 times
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
**It was not measured on a machine that ran nothing else**, which is where it should gain.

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
