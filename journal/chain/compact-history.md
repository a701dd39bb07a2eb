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
| The zeros of fixed-width integers | By a run-length code at first, and now [bit by bit](#coding-bit-by-bit). LZ4 was not used: its output may change with its version, and replicas repair each other by offset. |

## Options

| Question | Options | Choice |
|---|---|---|
| When to compact | Rewrite the archive in the background, or keep small epochs in table rows until a block is full | Rows. The archive stays append-only and identical on all replicas, so flushes, snapshots, backups and repair need no change, and there is no new step at which to crash. |
| How to merge pruned states | Execute the block again and record it, or graft each newly visited subtree by its key range | Grafting, which hashes nothing. A property test compares it with one recording of all operations. |
| Large epochs | Compact them too, or archive them alone | Alone above 256 KiB, and [packed](#large-epochs). Their pruned state is a small share, and a receipt must not cost the execution of megabytes. |

Compaction was 0.4% of all samples in a profile of 30 chains at 1,500 transfers/s (one run on a busy machine).

## Where the bytes were

The first version kept 3,009 B a transfer over all replicas, against a target of 2,000. Every row and record of one replica of each chain was
then read after three runs of `cd4a320` on a busy machine, and each part of a block was encoded alone.

| Bytes a transfer, source and destination together | `peak`, 30 chains, 100 s | `peak`, 300 chains, 30 s | 30 chains at 30,000/s, 40 s |
|---|---|---|---|
| Transfers an epoch | 3.3 | 6.6 | 420 |
| Signed operations | 157 | 156 | 156 |
| Claimed exits | 73 | 73 | 72 |
| Their proofs in the source's epoch, and its summary | 94 | 113 | 27 |
| Proofs in checkpoints | 51 | 87 | 1 |
| Pruned state | 12 | 17 | 4 |
| Checkpoints and framing, the rest | 137 | 79 | 7 |
| **All epochs as blocks** | **524** | **525** | **267** |
| The archive as it was, with large epochs whole | | | 353 |
| Indexes by position | 44 | 33 | 4 |
| Indexes by wallet | 37 | 37 | 38 |
| Transfer ids | 36 | 38 | 26 |

The first run stored 2,943 B over three replicas, and its tables took 1,525 B with the genesis. Live rows were 670 B of that. The rest was dead
rows, such as staged epochs that a flush had caught.

## Each change's gain

Bytes a transfer on one replica of each side, for `peak` on 30 chains unless stated. The block's rows re-encode the same epochs.

| Change | Before | After |
|---|---|---|
| A checkpoint's `previous_hash` is left out if its predecessor is in the block | 533 | 526 |
| Times, heights and positions are XORed with a nearby one | 526 | 518 |
| Repeated keys, addresses and hashes become references, by itself | 526 | 501 |
| All three | 533 | 493 |
| Packed large epochs and those three: the archive at 30,000/s, with 20 B of postings added | 349 | 277 |
| [Packed indexes by position](history-index.md#indexes-by-position) | 44 | 6 |
| [A flush right after a block](disk-writes.md#flushing-after-a-block), with the packed indexes: growth of the tables in 100 s | about 410 | 137 |
| The aggregator's blocks: bytes a checkpoint, by their encodings | 320 | 135 |

The references cost 1.9 µs a transfer in the `dev` profile, on the thread that builds the block, of its 18 µs.

| Not built | Why |
|---|---|
| One multiproof for all leaves under a checkpoint | It would save 5 to 6 B, and references already remove equal hashes |
| Blocks of 256 epochs and 1 MiB | 8 to 10 B, but a read executes twice as much and twice as much is staged |
| References from 5 bytes on, searched at every offset | A prototype in C saved 8 to 9% instead of 5%, for three times the hash operations |
| Deflate or LZMA on top | 6 to 16% of the first version's blocks, but no library promises the same output in its next version |

## Large epochs

A withdrawal's payment was stored twice, in the witness and in the signed operation. Proofs and deliveries read the witness's copies in
order, so those stay, and the operation's are zeroed. Each 4 KiB of the record then has its zeros packed. Dropping the witness's copy would
have saved 20 B more, but a claim proof would read 32 scattered operations, each perhaps a request to the object store. Now only a
proof in the log of operations does, and it asks for all of its pages at once.

## Results

`peak` on 300 chains and six hosts of 8 cores, for 420 s, with a p50 of 154 ms. One run, of the code of `07b7c4e8`, which passed its checks.

| Bytes a transfer, all replicas | The whole run | From 276 to 396 s |
|---|---|---|
| Chains' archives | 1,831 | 1,853 |
| Transfer id indexes | 91 | 82 |
| Tables | 252 | 85 |
| Aggregator | 4 | 3 |
| Total | 2,193, by the benchmark | **2,023** |

So the target of 2,000 B is missed by 1% once the staged epochs and the postings in the tables have levelled off. One copy of the archives, which is
what an object store gets, is 619 B against a target of 700. Hosts with more CPU seal shorter epochs, which take more. Of a block's 493 B,
about 400 are signatures, keys, addresses, ids and hashes that no coding shortens. Only fewer epochs would.

`idle` ran 300 chains for 410 s on one host of 8 cores, long enough for one block each. An epoch took 229 B on a replica, and the aggregator's archive
grew by 4.8 kB/s. That computes to 5.9 and 1.2 GB a day over three replicas, so **7.2 GB against a target of 3**, and to 2.4 GB in an object store.
The earlier estimate, 4.4 GB, had taken 170 B an epoch and left the aggregator out. An idle epoch is its certificate: a signature, two hashes and a
proof. Only an interval of 7 s instead of 3 would meet the target. It was kept, because a failover has to fit into the rest of the 10 s deadline.

## Coding bit by bit

Three passes over a block's Borsh encoding, the XOR, the references and the run-length code, left about 90 B a transfer that were no signature, key,
address, id or hash. `c6e9c46` replaces them with one function that walks the block and serves both directions. Each number is its distance from a
prediction, in Elias delta code. A repeated hash, key or address is an index. Large epochs keep the run-length code.

The blocks of three runs of `0dea60a` on a busy machine were encoded again, and each regenerated its epochs.

| Bytes on one replica of each side | `peak`, 30 chains, a transfer | `peak`, 300 chains, a transfer | `idle`, an epoch |
|---|---|---|---|
| Before | 493 | 507 | 269 |
| **After** | **433** | **454** | **244** |
| Of that, all numbers, flags and indexes | 27 | 29 | 11 |
| Checkpoints' signatures and `network_root` | 86 | 44 | 96 |
| Their `previous_hash` | 23 | 11 | 32 |
| Proofs in checkpoints | 50 | 93 | 104 |
| Proofs in the source's epoch, and its `state_hash` | 83 | 112 | |

In the `dev` profile, encoding fell from 3.1 to 2.2 µs a transfer, and decoding rose from 1.4 to 2.3 µs. An id that starts with the time, as the SDKs' do
and the benchmark's do not, saves about 4 B more. Not built: one multiproof for each checkpoint would save 5 B, and sorting the checkpoints 1 to 2 B.

Applied to the [run on six hosts](#results), 10.5% computes to **1,840 B** over all replicas once the tables have levelled off, 2,000 B for that whole
run, and 560 B in a store. That run was not repeated. `peak` on 30 chains for 480 s stored 1,600 B, with a p50 of 108 ms; other load
lengthened the epochs of its second half.

**No coding brings the idle network to 3 GB a day.** This run computes to 6.9 GB, of which the aggregator has 0.6, and to 2.3 GB in a store. It has
fewer checkpoints and longer proofs than the earlier one. 3 GB allows 116 B for an epoch on a replica, and its checkpoint's signature,
`network_root` and `previous_hash` are 128 B that the chain cannot compute, before any proof.

| Option, by calculation | Why not |
|---|---|
| More or fewer headers in a checkpoint | Each doubling adds 32 B to every proof and halves the aggregator's share. The minimum, at 2 to 4 headers, is 5.8 GB. |
| Chains keep only a checkpoint's sequence: 2.8 to 3.5 GB | A receipt, an export and a rewind would need the aggregator. A chain's certificates are also the evidence that the aggregator has lost data. |
| An idle interval of 7 s: 3.0 GB | It leaves 3 s of the 10 s deadline for a failover, and a [sick sequencer](../measurements/measurements-0.2.md#abuse-and-sick-nodes) has delayed transfers by 7.5 s. |
| The aggregator drops its signatures and signs again on demand | It saves 0.3 GB, and a retired key is gone. |

A second reading of the tables, without a new run, found no other cost. An empty epoch keeps no row once its block is stored, and the block has one row for 128 of them.
The aggregator keeps two roots and a signature for each checkpoint, and one row for 64. So nothing was changed.

## The idle interval's slack

300 idle chains certify 8.64 million epochs a day, so each byte of one costs 25.9 MB over three replicas. From the run above:

| Part | Bytes an epoch | GB a day |
|---|---|---|
| The checkpoint's signature, `network_root` and `previous_hash` | 128 | 3.3 |
| The proof in the checkpoint | 104 | 2.7 |
| Numbers and flags | 11 | 0.3 |
| The aggregator's checkpoints | | 0.6 |
| Indexes | One row for 128 epochs | About 0.01 |

The first row alone exceeds the target, so only fewer epochs, or certificates that are not local, can meet it. The second contradicts the promise that an
epoch is checked from local data alone. For the first, the guess was that the 6.6 s of an isolated leader delay transfers but not certificates, and leave room. So
the simulation's idle network of two chains got each fault at 15 phases of the 3 s interval, with the failure detection of `39cdd3f`.

| Longest time between two certificates, s | The sequencer | The aggregator's leader | Both |
|---|---|---|---|
| Loses power | 3.9 | 3.6 | 4.0 |
| Has a stalled disk | 3.1 | 3.1 | 3.1 |
| Reaches only its own group | 5.3 | 5.2 | |

A single fault thus adds up to 2.3 s, with no CPU wait, which stretches the timeouts up to twelvefold. The 7 s that the target needs would cut the slack from 4.7 s to
0.7 s. A sequencer's confirmed time is also renewed after 3.5 s, so half of a quiet chain's operations would first wait for the aggregator. The interval stays, and the target is
missed without an object store.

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
