# Storing witnesses or regenerating them

**Problem.** A chain must serve any certified epoch's witness. It archives the epoch's input in any case.
The rest of the witness, the pruned previous state, can be stored beside it or computed on request.

**Options.**

- **Store** the whole witness as one archive record (the product).
- **Regenerate:** store the three maps in full every N epochs. To serve an epoch, load the snapshot before
  it and execute the inputs from there.

Command: `cargo run --release --bin witness-storage` in `experiments/protocol`. The chain exchanges
transfers uniformly with 299 others and claims in order. The designs alternate for 5 runs of 40 random
requests, and each regenerated witness is compared with the stored one. Times are the median and range of
thread CPU time on a loaded 32-core AMD EPYC VM. Records are in a plain file in the page cache, without the
archive's checksum. The input excludes the signed wallet operations, which both designs store too.

| Claims + withdrawals | Input B | Design | Added B an epoch | µs a request |
|---|---|---|---|---|
| 5 + 5 | 3386 | stored | 3584 | 4.4 (4.1 to 4.6) |
| 5 + 5 | 3386 | snapshot every 4 | 7594 | 319 (309 to 352) |
| 5 + 5 | 3386 | snapshot every 16 | 1898 | 494 (462 to 522) |
| 5 + 5 | 3386 | snapshot every 64 | 474 | 1168 (1114 to 1276) |
| 500 + 500 | 192397 | stored | 29798 | 134.4 (130.1 to 164.9) |
| 500 + 500 | 192397 | snapshot every 4 | 7579 | 2158 (2001 to 2479) |
| 500 + 500 | 192397 | snapshot every 16 | 1894 | 6927 (5824 to 9394) |
| 500 + 500 | 192397 | snapshot every 64 | 473 | 27948 (21156 to 34402) |

The 5 + 5 rows are the average chain at 15,000 transfers/s with 100 ms epochs, and the 500 + 500 rows are
the same chain at the fixed 10 s cadence.

**Choice: store.** It costs disk: the pruned state adds 106% to a small epoch's input and 15% to a large
one's. A snapshot every 64 epochs would save 45% and 13% of the witness's bytes, and would make each
request 200 to 270 times more expensive. Any client can send such a request. A sequential export would
execute each epoch only once, so it would suffer less.

This workload is the best case for snapshots: the maps have 30 KB. With 25% of exits unclaimed the
nullifier set reaches 445 MB after 10 million claims ([nullifier-set.md](../protocol/nullifier-set.md)). Full snapshots
would then grow with history, whereas a stored witness grows with its logarithm.
