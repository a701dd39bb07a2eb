# The stages of a chain with 4,000 peers

A model wrote and measured this.

## Problem

In the `growth` scenario one chain sends 162,000 transfers/s to 4,000 destinations, and another credits 240,000/s from 4,000 sources. On hosts of
8 cores the second fell behind at 60,000/s, with its applier at one full core. A local network cannot make that traffic, so the `chain` crate's example
`stage_cost` gives it to a sequencer, a follower and a checker in one process, and times each stage.

## Changes

| Change | Removes |
|---|---|
| `ChainState::execute_beside` runs the nullifier set, the balance tree, the Merkle logs and the indexes as parallel parts. The checker runs the same code in sequence. | The applier as the limit. Its own thread takes about 1 µs a credit, where it took 2.5. |
| [Merkle maps in pages](../protocol/merkle-map-pages.md) | A pause in each flush |
| An epoch of 4,096 items writes its postings in large batches | Rows of the LSM tree that were soon scanned and deleted |
| Credited balances are read on several cores, and warmed across bundles | Serial look-ups for bundles of 2 to 20 exits |
| The balance cache grows and evicts one shard at a time | A pause when all shards doubled together |
| The block cache grows with the tables; sorted runs are searched by interpolation | Nothing that these runs could show |
| [Signatures in AVX2](../protocol/signatures.md#without-avx-512); [no huge pages](fresh-pages.md) | See those entries |

## Measurements

µs of CPU an item, on all threads. Both builds ran at once, on three cores each of a virtual machine with AVX-512 and a load average of 50 to 340.
Unchanged stages, such as encoding, differ by up to 20% between the two sets of cores, so **only larger differences are gains.** With so few idle
cores the parallel parts saved no wall time.

| Stage | Credit, 2 million wallets: before | After | Withdrawal, 6 million wallets: before | After |
|---|---|---|---|---|
| Verify | 0.75, 0.59 | 0.64, 0.65 | 2.8, 3.3 | 3.1, 3.0 |
| Capture a view | 0.38, 0.29 | 0.31, 0.31 | 0.02, 0.02 | 0.02, 0.02 |
| Execute | 2.1, 2.0 | 1.9, 2.3 | 10.7, 14.5 | 14.8, 14.5 |
| Encode | 0.97, 0.68 | 0.84, 0.84 | 1.5, 2.0 | 1.8, 1.8 |
| Apply on the leader | 2.5, 1.7 | 1.9, 1.7 | 1.9, 2.4 | 1.9, 1.9 |
| Apply on a follower | 2.5, 1.7 | 1.9, 1.6 | 2.4, 3.1 | 2.5, 2.4 |
| Check | 1.4, 0.98 | 1.1, 1.1 | 0.56, 0.75 | 0.65, 0.64 |
| Freeze | 0.17, 0.13 | 0.03, 0.03 | 0.03, 0.04 | 0.01, 0.01 |
| Flush | 0.43, 0.35 | 0.28, 0.30 | 0.50, 0.54 | 0.45, 0.42 |

Each cell has two runs. The total CPU hardly changed: the work moved off the serial threads. Three replicas and a checker on each side take about
11 µs for a credit and 28 for a withdrawal, against a floor of 6.2 for both. Half of a withdrawal is its execution, which reads cold balances and
transfer ids from disk while the balance cache loads, as it did throughout these short runs. With 2 million wallets that takes 7.6 µs.

## Unit costs

| | Goal | Measured | Method |
|---|---|---|---|
| The rate with 10,000 tokens, by CPU | 70% | 72% of that with 100: 45 against 33 µs a transfer | `stage_cost`, 2 million wallets, one run |
| A bundle, with its notices | 20 µs | 300 to 500 µs | [`unit-costs`](../../experiments/unit-costs/run.py), 24 chains at 5,000/s on overloaded cores, two runs |
| A manual claim, beyond an automatic one | 50 µs | 100 µs | The same |

With 10,000 tokens the limit on map updates also halves an epoch. At the low rate of `unit-costs` the token count made no difference.

## Not built

| Step | Why |
|---|---|
| A payment's rare fields behind a pointer | `Payment` is `Copy` in every crate. `memmove` is 4 to 5% of all samples, and 15% of a busy main thread's. |
| The log as the archive, and one form of history | They change the formats of storage and catch-up. Bytes written stay above the goal of 1.3 kB, and followers spend about 8% on rebuilding blocks. |
| No second execution on the leader | Its apply is under 2 µs an item |
| A higher limit than 3,300 runs in an epoch | It bounds the witness's size, and several epochs are in flight |
