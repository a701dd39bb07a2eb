# What the correctness fixes cost at the peak

`peak --seed 3101 --duration-s 30`, so 300 chains at 15,000 transfers/s, on one 32-core AMD EPYC virtual machine. Each comparison alternates three runs with three of release 0.2.0.
Every run passed every check. Other guests shared the host, and the p99 follows that.

| Commit | p99, ms | Cores of the aggregator and the checkers | Bytes written for each row |
|---|---|---|---|
| `71e131e` (0.2.0) | 188, 136, 149 | 2.07, 2.04, 2.11 | 9,932, 9,973, 10,016 |
| `6dae98a`, which lacks the padding of log batches | 144, 214, 138 | 2.31, 2.19, 2.30 | 10,010, 9,898, 9,932 |
| `71e131e`, in a second comparison | 133, 134, 133 | 1.95, 2.02, 2.00 | 9,928, 9,902, 9,911 |
| `1c1b906` | 133, 143, 132 | 2.24, 2.36, 2.24 | 10,899, 10,959, 10,906 |

In the second comparison, all nodes together took 15.6 to 16.3 cores instead of 14.7 to 14.9.
The hub's added CPU is probably the confirmation of checkpoints (L7), and the added writes the padding of log batches (L9). The fixes were measured only together.

A third comparison, of `f9d41f7` with seed 4101, had a p99 of 154, 149 and 369 ms against 173, 250 and 573, and 16.5 to 17.3 cores against 16.2 to 16.4. The virtual CPUs waited 88, 144 and 333 s in
the runs of 0.2.0, and 14, 2 and 357 s in the others, so its lower p99 is no gain.

The last, of `0e9fb1e` with seed 5101, is in [Performance](performance-0.3.md#cost-of-the-correctness-fixes). The virtual CPUs waited 23, 3 and 68 s in the runs of 0.2.0, and 34, 29 and 6 s in the others.
