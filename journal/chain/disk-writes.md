# Writing less to a disk that slows down

**Problem.** At 200,000 transfers/s a 60 s run wrote 50 GB, and two runs of three stalled near their end
([busy-chain.md](busy-chain.md)). The stalls were blamed on compactions that saturate the disk's 1,000 MB/s.

## The disk is slower than it first seems

That was at most part of it: during a stall the disk's throughput *fell*, to 400 MB/s, with 1,400 threads waiting.
Without any node, 64 threads then wrote random 1 MiB blocks, each with `O_DIRECT` and a sync:

| Written so far | MB/s | A sync's p50 |
|---|---|---|
| Up to 42 GiB | 1,040 to 1,220 | 49 to 58 ms |
| 43 to 48 GiB | 320 to 460 | 129 to 185 ms |

So this virtual disk has a burst rate and a much lower sustained one. The point varies. One later run wrote 46 GiB
without a slowdown. On a second machine of the same type, every run met one after 20 to 35 s, for 10 to 35 s. The
cause is outside the guest and not known. An earlier test of 50 GB had missed it.

## What is written

`7058301`, 200,000/s for 20 s, all replicas. The files of 41 chains were read, and scaled to 300.

| | GB | With LZ4 | With zstd, level 1 |
|---|---|---|---|
| Log records | 4.5 | 3.4 | 3.1 |
| Archives | 6.8 | 5.2 in blocks of 4 KiB | 4.4 in blocks of 32 KiB |
| Tables | 2.2 | | |
| The rest: zeros ahead of the logs, padding and metadata | 4.8 | | |

## Options

| Option | Verdict |
|---|---|
| **Sparse segments from 16 KiB batches on, instead of 64** | Chosen. With 200 writers, a 16 KiB append and sync took 10 ms sparse and 11 ms over old blocks, and a sparse one wrote about 12 KiB more. This file system has no journal; one with a journal pays more. The peak's quiet chains keep their zeros. |
| **LZ4 for a chain's commands** | Chosen. The sequencer compresses once, and replication carries 24% less too. |
| zstd for them | Not built. It saves 2% more of the total, and is slower on a chain's serial path. |
| Compressing the archive | Not built, although it would save 9%. Replicas repair each other's archives and resume snapshots by offset, so every version would need a compressor with identical output. |
| Keeping the log as the archive of inputs | Not built. It would save about a third, but an old receipt or proof would have to decompress a whole entry. It is the next step if bytes must fall again. |
| Postponing a flush, up to four times, while a log write takes 100 ms | Built (`86498b9`) and removed. It did not prevent the stalls below, and it lengthens a restart's replay. The busiest chains flush by size, and with the logs they alone exceed the slow rate. |

## Gains

The three changes together, against `c78529f`, alternately on the second machine with thin LTO:

| Seed | MiB written, before | After | p99, before | After |
|---|---|---|---|---|
| 61 | 47,171 | 40,557 | 31 s | 31 s |
| 62 | 46,834 | 39,456 | 46 s, with 2 missed deadlines | 22 s |
| 63 | 46,178 | 38,327 | 250,430 rows unfinished | 33 s |

That is 14 to 17% less. By the table above LZ4 gives 6 of those points, and sparse segments the rest. **No version holds
200,000/s on that machine's disk**: it needs about 650 MB/s, and got 330 to 460 for a quarter of each run or more.

One chain that is offered 130,000 withdrawals a second sent 129,000 and 128,000 without compression (fat LTO), and 133,000
and 118,000 with it (thin LTO). The runs do not resolve a cost.

### On the first machine

`5c5458b` met no slow period of the disk there, but the host's CPUs had become slower. Hours earlier `7058301` had taken 117 to
129 µs a transfer, so it ran again as a control, 35 minutes after the new build:

| Seed 82, 200,000/s, one run each | µs a transfer | MiB written | p99 |
|---|---|---|---|
| `7058301` | 149 | 46,900 | 7.1 s |
| `5c5458b` | 148 | 40,355 | 4.2 s |

So compression costs no CPU that these runs resolve, and the rate is now limited by CPU first. The chains take 106 of the 148 µs.

## By file

A preloaded library counted the bytes of each `write` and `pwrite` by path. Bytes a transfer, all replicas, one run each:

| | `peak` on six hosts, from 276 to 396 s | 30 chains at 30,000/s on 4 saturated cores, `cd4a320` | The same, `07b7c4e8` |
|---|---|---|---|
| Chains' logs | 5,146 | 869 | 982 |
| Zeros ahead of the logs | 147 | 18 | 53 |
| Archives | 1,856 | 1,049 | 831 |
| Transfer id indexes | 210 | 80 | 79 |
| Tables | 1,674 | 566 | 404 |
| Aggregator's log | 411 | 18 | 23 |
| Total | 9,444 | 2,600 | 2,372 |

The last two have the load of each chain at 300,000/s. The later build sealed shorter epochs, which is why its logs grew. The target there is 1,500 B.
Three copies of the log and of the archive alone are 1,800 B, of which about 1,100 are signatures, keys, addresses and ids. So it needs the log
to be the archive, and then still the tables to shrink. That was not built.

In `peak` on 30 chains a log append was 6.5 KB on average, and each rewrites its first block and pads its last. That follows the number of epochs.
Zeros are 1,500 B a transfer in the first three minutes, until each log recycles its segments.

## Flushing after a block

A chain stages up to 512 KiB of whole epochs in rows. That counts towards the flush threshold, so a flush tended to come just when most was staged,
and wrote rows that were deleted seconds later. Now a replica flushes early, from two thirds of its threshold, when its unflushed bytes have just
shrunk. That is right after a block is stored. It needs no hook in the state machine, and no more memory than a later flush would.

With the packed indexes, the tables of `peak` on 30 chains grew by 410 B a transfer in 100 s instead of about 1,230, at a similar epoch rate.
The indexes explain about 115 B of that. Compressing the tables was not tried: it would slow each look-up of a balance.

## A run that failed its checks

The run that was to separate the postponement's gain (200,000/s for 70 s, without it) met a slow host instead: even
signing the trace took 19 s, against 12 s. The nodes fell behind, 360,000 rows were unfinished, and the load generator sent rows up to
6.6 s late. Its lanes send before they read, and it ended with 28 GB of memory and 2 million credited transfers whose receipts
it had not recorded. `certified_exit`, `single_execution`, `balances` and `conservation` take debits from the
receipts, so they all reported violations. Every chain's audit passed, and `single_credit` and `durable_claim` reported nothing.
Its history was not kept. To test that reading, 30 chains ran 100,000/s on idle CPUs with the generator limited to one
shared core. It was 6.8 s late, and the same five checks failed, and no other.
A later run that lost up to 24% of its CPU time failed in the same way. The checks would have to take a cancelled
withdrawal's outcome from its source's epochs to judge such a run.
