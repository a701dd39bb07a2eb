# Compact history

## Problem

At the customer's peak release 0.1.0 kept 4,850 B a transfer over all replicas. For one replica of the source and one of the
destination, 571 B were pruned state that mostly repeated from epoch to epoch, and 197 B were certificates and framing. Shorter
epochs make both worse. [Storing witnesses](witness-storage.md) had rejected regeneration, because a full snapshot of the
maps grows with history. A pruned state that covers a block of epochs does not.

## What a block leaves out

| Part | How it is regenerated |
|---|---|
| Each epoch's pruned state, and every header | By executing the epochs on the block's one pruned state |
| Withdrawals, token operations and `ledger_hash` | From the signed operations |
| `epoch_exit_root` of a source, `headers_root` of a checkpoint | From the proofs that lead to them |
| Repeated checkpoints | Claims and certificates refer to one list |
| The zeros of fixed-width integers | By a run-length code. LZ4 was not used: its output may change with its version, and replicas repair each other by offset. |

## Options

| Question | Options | Choice |
|---|---|---|
| When to compact | Rewrite the archive in the background, or keep small epochs in table rows until a block is full | Rows. The archive stays append-only and identical on all replicas, so flushes, snapshots, backups and repair need no change, and there is no new step at which to crash. |
| How to merge pruned states | Execute the block again and record it, or graft each newly visited subtree by its key range | Grafting, which hashes nothing. A property test compares it with one recording of all operations. |
| Large epochs | Compact them too, or archive them whole | Whole above 256 KiB. Their pruned state is a small share, and a receipt must not cost the execution of megabytes. |

Compaction was 0.4% of all samples in a profile of 30 chains at 1,500 transfers/s (one run on a busy machine).

## Results

The targets were 2,000 B a transfer over all replicas, and 3 GB a day for 300 idle chains. Neither is met.

| `peak` | Runs | Bytes stored a transfer |
|---|---|---|
| 300 chains on 12 hosts, 170 s | 1 | 3,009 |
| 30 chains at 1,500 transfers/s on a busy machine, 140 s | 2 | 2,598 and 2,914 |

After the last run the files, including the genesis, held 1,829 B a transfer in the chains' archives, 1,430 B in their LSM
trees and 93 B at the aggregator. The trees hold the indexes, and also staged epochs that no compaction has dropped yet. Their
shares were not measured, so a longer run may show less.

An idle epoch takes about 170 B in each replica. At one every 3 s, that computes to 4.4 GB a day, without the aggregator's log.

## Verification

History cannot be replaced, so every replica decodes and executes a block, and compares the result with the staged epochs, before it
deletes them. On a mismatch it archives them whole and logs a warning. Release builds abort on a panic, so a block that fails to
decode or execute is an error value.

| Block | Record bytes | Verification | For each epoch |
|---|---|---|---|
| 128 epochs of 0 or 5 items | 166 KB | 1.9 ms | 15 µs |
| 16 epochs of about 150 items | 539 KB | 6.4 ms | 400 µs |

These are medians of 21 wall times on one thread of a busy machine, for the blocks of `build_history` in the unit tests, in the `dev`
profile (`opt-level = 1`). A release build was not measured.

Inside `apply`, that time would delay the epoch that closes a block. So a thread builds and verifies the block when its extent closes,
and `apply` stores it four certificates later. Storing it whenever the thread finishes would give replicas different offsets.
`apply` still reads the rows, twice, and appends the block. It waits only if those four certificates arrive before the thread has
finished, as in a follower's batch, and builds the block itself if it has restarted in between.

## Migration

The leader reads the oldest epochs, builds their block, checks that it regenerates them byte for byte, and proposes it. On a
mismatch it moves the first epoch whole, and continues with the next. Applying
the command appends the block, replaces the epochs' rows and advances the archive's start, and one flush makes all three durable.
Offsets never change. A segment is deleted after that flush, once no reader or snapshot refers to it.

Rewriting each replica's files locally was rejected: archives would differ for days, and repair and snapshots rely on equal offsets.
The cost is that the block passes through the log, and that the last old segment, up to 256 MiB, is never deleted.

## Traps

- **Replaying an old log.** At an upgrade, one replica has flushed an epoch in the old form and another replays its entry. So the
  form follows the entry's variant, not the running release.
- **Rescans.** A destination keeps asking about the gap of each unclaimed manual exit, and the source loaded the next epoch to find
  nothing in it. With blocks that would have cost milliseconds each time. Two index look-ups now answer it.
- **History pages** touch up to 1,000 epochs. They decode a block without executing it.
