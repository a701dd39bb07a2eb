# Copies and allocations for each row

A model wrote and measured this.

## Problem

After [rows](row-format.md), the plan was to verify, execute and apply on pooled buffers without an object for each transfer, and to keep postings and ids as radix-sorted runs. It was expected to save 19 µs a transfer.

## The profile

`f8a2e600`, `one-source` with 6 chains at 20,000/s, on four cores beside compilers. Shares are of all replicas' samples, with their callees, from call graphs that were partly truncated. The profiler itself caused about a seventh of the samples.

| Part | % |
|---|---|
| Signatures, with their hashes | 10 |
| Sockets, TLS and frames | 10 |
| Flushes: the LSM tree, and id runs | 7 |
| Execution | 6 |
| The wallet indexes, apart from their flush | 5 |
| Decoding and hashing rows | 4 |
| The state transition | 4 |
| Encoding rows | 2 |
| Merging balance runs; recent ids; the archive | 2; 2; 1 |
| Looking up new manual credits | 2 |

No part is large. In another run, page faults and the return of pages took about a seventh. Of 0.6 faults a row, 16% were in balance runs, 10% in recent ids, 7% in execution and 6% in the archive's buffer.

**Alone, a follower applies a withdrawal in 1.7 to 2.5 µs and a credit in 0.9 to 1.3,** with its flush. So six replicas need about 10 µs for a transfer, and the same replicas in a cluster took 50 to 60 with the sequencer's stages. Much of the difference is
fixed costs at low rates, and caches that other processes have emptied. A rewrite on pooled rows could save only part of those 10 µs and of the sequencer's stages, and would need a second state transition beside the checker's. **So it was not built.**

## Changes

| Change | Saves |
|---|---|
| A balance in a run is 49 plain bytes | A clone in each merge, and a drop |
| Recent ids omit the id, and their table holds only indexes | 47 instead of 80 bytes an id. Its CPU did not fall. |
| A long record passes through a buffer of 256 KiB | A fresh buffer of the record's size |
| An address compares and hashes as two numbers; the ledger's writes are sorted by 8-byte keys | Calls of `memcmp`, and moves of 48 bytes |
| A draft starts with the capacity of the last one; a single output needs no list | Growth, and two allocations a withdrawal |
| The state transition sums tokens in a hash map | A B-tree search for each item |

No stored byte changes. `examples/apply_cost.rs` at `b0cc3310` and its parent ran at once on the same busy cores, six times with nine repeats. Means, in µs of a follower's CPU:

| Items in an epoch | Item | Before | After | Range of the six changes |
|---|---|---|---|---|
| 8,000 | Withdrawal | 2.98 | 2.94 | −7 to +10% |
| | Credit | 1.55 | 1.46 | −17 to +9% |
| 200 | Withdrawal | 3.93 | 3.63 | −13 to −1% |
| | Credit | 1.99 | 1.73 | −16 to −9% |

Two earlier pairs gave −6 to +30%. The changes were not timed apart, and the sequencer's share not at all. **On a cluster no gain showed** ([figures](../network/packed-stream.md#measurements)): the noise was larger, and payment references arrived in the same build.

## 10,000 tokens

`automatic-rate`, 4 chains, 16,000/s, both token counts at once on four overloaded cores, one run:

| µs a transfer | 100 tokens | 10,000 |
|---|---|---|
| Chains and checkers | 65 | 93 |
| All nodes | 83 | 112 |

By CPU that is 70 to 75% of the rate, without a change aimed at it. The highest rate was not measured, and fixed costs, which both runs share, flatter the ratio. The added cost is the balance tree's visits, hashes and recording, about 10 µs with the checker, and
flushing its nodes through the overlay's B-tree into the LSM tree, about 5.

## What stands in the way

The floor is 6.2 µs for all nodes. These runs took 61 to 76 in the best conditions, on a machine that is perhaps half as fast as a quiet one.

| In the way | Evidence |
|---|---|
| Fixed costs: epochs, messages, reads | Four chains took 0.4 cores at 2,000/s, and 0.9 at 16,000/s |
| Postings pass through the LSM tree: a row for 16 of them, which is later scanned, deleted and written as a page | 5% and about a third of the flushes. Larger batches would change the archive's bytes, so they need a new format. |
| A payment holds its reference inline | An exit takes about 70% more memory, and `memmove` is the largest symbol, at 7 to 8% |
| Rows are written twice | Only the log as the archive removes one |
