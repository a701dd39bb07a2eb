# A profile-guided build

## Problem

The [profile of a quiet replica](../replication/replica-cost.md#the-roofline) is flat, and so is that of [300 busy chains](many-chains.md#what-is-left). No single function is worth rewriting, but a compiler
that knows the hot paths improves them all.

## Options

| Option | Result |
|---|---|
| A profile in the repository, for every `cargo build --release` | Not built. It has 5 MB, and its symbols change with the compiler, the features and each edit, so it would go stale unnoticed. |
| Training during the archive's build, with fat LTO | The instrumented build and one training run took 33 minutes on a contended host |
| **The same with thin LTO** | The whole of `scripts/build-release` took 8 minutes on 24 cores, beside the tests |

The benchmark kills its nodes, so their counters live in mapped files. The first attempt left value profiling on, and `llvm-profdata` refused every file as truncated. Without it, indirect calls are not promoted.
The gain of thin LTO is not separated here; [alone](../replication/replica-cost.md#no-gain) it was 0 to 4%.

## Measurements

`39cdd3f` ran in both builds at the same time, each on 8 cores, which one pair swapped. The training had 10,000 transfers/s in `one-source`, and other seeds. These runs skipped the final reads and audits.
A fourth pair of `peak` lost one side to [an abort of the load generator](../network/overload.md#the-load-generator-aborted).

| Scenario | Build | The chains' CPU µs a transfer | p99, ms |
|---|---|---|---|
| `peak --scale 0.25`, 20 s | Release | 887, 888, 954 | 126, 123, 132 |
| | Profile-guided | 747, 741, 798 | 121, 120, 122 |
| `highest-rate --scale 0.3 --rate 60000`, 15 s | Release | 100, 106, 105 | 4,942, 4,871, 5,015 |
| | Profile-guided | 94, 97, 95 | 3,615, 4,470, 3,395 |

`ba2e0f8` ran `peak --seed 4101 --duration-s 30` at full size on 32 cores, in this order. Every run passed its checks and audits. The host's other guests decide most of the difference in p99.

| Build | Cores that other guests took | p50, ms | p99, ms | The worst chain's | The nodes' cores |
|---|---|---|---|---|---|
| Release | 10.0 | 187 | 375 | 410 | 15.9 |
| Profile-guided | 10.9 | 159 | 407 | 475 | 14.1 |
| Release | 7.8 | 127 | 315 | 395 | 16.0 |
| Profile-guided | 3.8 | 90 | 161 | 195 | 13.7 |
| Release | 1.0 | 84 | 150 | 197 | 15.1 |
| Profile-guided | 0.4 | 78 | 124 | 149 | 12.3 |

[Performance](performance-0.3.md#profile-guided-build) has its runs at 200,000 and 300,000 transfers/s. In the second, a transfer took 96 µs on the nodes and 18 in the load generator.
A p99 of 2 s with those bursts [needs about 70](many-chains.md#roofline).
