# The speed of `verify_witness`

**Problem.** An epoch of 500 claims and 500 withdrawals must verify at least 12 times faster than on
AggLayer's crates, in at least 7 times fewer bytes. Replicas and the audit run the same code.

Command: `cargo run --release --bin witness-speed` in `experiments/protocol`. Times are thread CPU
time on a 32-core AMD EPYC VM with SHA-NI and AVX-512, at a load average of 60 to 100. Both sides slow
down by up to 1.6x when their core is shared, so the ratios are steadier than the times.

## What is counted

The destination has 10,000 earlier claims and one token. Its claims come uniformly from 299 sources,
each with a source epoch of 500 exits. A run verifies 7 different epochs for each row, the two sides
alternately, and compares the results with the provers' roots.

| | Buttonwood | AggLayer |
|---|---|---|
| Code | `Witness::from_bytes` and `verify_witness`, empty checkpoint cache | `unified-bridge` and `agglayer-tries` 0.18. `pessimistic-proof-core` is not on crates.io, so the experiment makes the calls of its `apply_batch_header`. |
| A claim | Exit proof, header proof, checkpoint signature, gap update, claim log | `verify_path` of a claim from a rollup (three paths of depth 32), nullifier `verify_and_update` (depth 64) |
| A withdrawal | Leaf, exit log, exit cursor | Leaf hash and `add_leaf` |
| An epoch | Old and new roots, balance, unused nodes, header | Old and new exit root, one balance update (depth 192) |
| Bytes | The Borsh witness | bincode 1 of the crates' own types, without exit metadata |
| Left out | The chain's signature, which the aggregator checks | The chain's signature, the commitment to the imported exits, the L1 consensus behind its trusted root, and **decoding** (13 µs a pair more; its repository has a zero-copy format) |

AggLayer's format is made for a zkVM, where Keccak has a precompile and repeated paths are cheap to
read. This compares native verification only. Its hash is `tiny-keccak` in software, and ours is SHA-256
in hardware.

## Result

The number of checkpoints decides our cost, because each has a signature. Checkpoints are 20 ms apart.
So the sources of a 100 ms epoch lie in about 5. At the fixed 10 s cadence the chains' slots are spread
evenly, and each source has its own: about 242 of the 299 have a claim.

Each cell is the range of three runs' medians, for one claim and one withdrawal.

| Checkpoints | Buttonwood µs | AggLayer µs | Times faster | Buttonwood B | AggLayer B | Times smaller |
|---|---|---|---|---|---|---|
| 5 | 2.4 to 2.8 | 82 to 114 | 30 to 41 | 431 | 4,785 | 11.1 |
| 40 | 3.1 to 3.9 | 80 to 107 | 25 to 29 | 446 | 4,794 | 10.8 |
| 242 | 6.9 to 9.0 | 84 to 109 | **11.7 to 13.3** | 519 | 4,804 | 9.3 |

The last row is at the target with no margin: the median run gives 12.4, and one of three missed.

A witness of 100,000 exits takes 319 to 350 ns and 85 B an exit, decoding included.

## Each change's own gain

Each build has the changes above it. The five builds ran alternately, three times each.

| Build | 5 checkpoints, µs | 40, µs | 242, µs | 242, times faster | ns an exit | Kept |
|---|---|---|---|---|---|---|
| Before | 3.03 to 3.90 | 5.98 to 6.22 | 18.4 to 21.4 | 4.6 to 5.4 | 393 to 469 | |
| Checkpoint signatures in one batch | 2.97 to 3.35 | 3.62 to 4.20 | 6.6 to 9.6 | 11.7 to 12.4 | 381 to 398 | yes |
| Inputs of up to 119 bytes padded in place and compressed with one call | 2.38 to 2.81 | 3.06 to 3.94 | 6.9 to 9.0 | 11.7 to 13.3 | 319 to 350 | yes |
| The table of visited nodes allocated at its final size | 2.63 to 3.91 | 3.02 to 4.13 | 6.8 to 7.4 | 12.2 to 12.5 | 320 to 340 | no: within the noise |
| `Payment` decoded from one 81-byte read | 2.26 to 2.81 | 2.98 to 3.72 | 6.7 to 10.1 | 11.9 to 13.2 | 335 to 379 | no: decoding rose from 34 to 35 ns an exit to 52 to 59 |

The protocol crate has no randomness, so the batch's coefficients come from a hash of all keys,
signatures and statements. ZIP-215 makes batch and single verification agree. A valid batch fills the
checkpoint cache; after an invalid one the single checks run as before and name the checkpoint.

## What remains

- With 5 checkpoints, SHA-256's compression function is 47% of the profile, and no other function has
  5%. Hashing several inputs at once would need `unsafe` intrinsics of our own.
- With 242, a quarter of the profile is the square root that decompresses each signature's `R`. A running
  checker does not pay it for each witness: all chains share its checkpoint cache.
- For 100,000 exits, about a quarter is page faults, because glibc returns the large buffers to the kernel
  after each witness. In a loop of only that witness, `MALLOC_MMAP_MAX_=0` with a high
  `MALLOC_TRIM_THRESHOLD_` gave 352 ns an exit in one run, against 455 to 631 in three without.
