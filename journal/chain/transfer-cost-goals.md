# The cost of a transfer against its goals

A model wrote and measured this. Release 0.4.0 set out to carry four times the transfers on the same cores. **Most of those goals are missed.** This entry has each one's last measurement, and what stands in the way.

| Goal | Measured | In the way |
|---|---|---|
| 300 chains on 32 cores: 750,000/s at a p99 of 2 s | 200,000/s with a p99 of 1.0 to 1.7 s ([`3a4d26cb`](../measurements/after-the-parallel-apply.md)) | The CPU, in the next row |
| There, 25 µs and 1.3 kB a transfer | 134 µs. 1.7 kB in `one-destination` on `68f62496`. | [A flat profile](#the-whole-system). A transfer's own stages take about [32 µs](busy-chain-stages.md), and the rest is bundles, small epochs and calls. Rows are written to the log and to the archive. |
| One source 700,000/s; one destination 1.2 million/s | 350,000/s with a p99 of 2.5 s (`96d419cd`) and 6.5 s (`68f62496`), on one machine of 32 cores | [The sequencer's main thread](busy-main-thread.md), at 3 to 5 µs an item |
| 300 chains on 24 hosts: 2 million/s | [1 million/s for 8 s](../measurements/where-the-time-goes.md#24-hosts) at a p99 of 2.2 to 4.0 s | The hosts' CPU, at 122 µs a transfer. At the goal the busiest source would also send 320,000/s through that thread. |
| A manual claim 50 µs; a bundle 20 µs | 100 µs; 45 µs in a large message, and 300 to 500 µs alone ([method](busy-chain-stages.md#unit-costs)). Neither was measured again. | A claim is a call of its own. A lone bundle wakes a relayer and a sequencer with cold caches, and [half of the rest](../network/delivery-at-scale.md#the-cost-of-a-bundle) is the state transition. |
| 10,000 tokens: 70% of the rate | 72% by CPU. Met. | |
| 50 million wallets in 4 GiB: 100,000/s | [About 58,000/s](#50-million-wallets), within that memory | Look-ups in the LSM tree, in the ordered stage |
| No more bytes stored | [3% more, and the same in an object store](#stored-bytes) | |
| No slower exports, audits, backups or catch-up | [Met](#against-release-030), but a source's audit takes up to 5% more CPU | A payment's inline reference |

## The whole system

`highest-rate --scale 0.08` on `a652addf`: 24 chains at 16,000/s on five busy cores and tmpfs, in one run. A transfer took 175 µs, with 64 transfers in an epoch and 5.4 in a bundle. Shares of all nodes' samples, in %:

| Chains' main threads | Their other threads | Gateways | Aggregator | Checkers | Relayers |
|---|---|---|---|---|---|
| 47 | 24 | 13 | 7 | 5 | 3 |

| Kernel | Tasks, timers and Raft | Allocator | Hashes and Merkle structures | TLS, frames and HTTP | Encoding | Copies | Storage | Signatures | Other |
|---|---|---|---|---|---|---|---|---|---|
| 22 | 21 | 13 | 5 | 5 | 4 | 4 | 3 | 3 | 20 |

The second table groups the sampled functions by name. No function has 4%. Signatures and hashes, which are the floor, are 8%, and the kernel, tasks and the allocator 56%. Those follow epochs and messages, so
[the small epoch](../replication/small-epoch-counts.md#what-stands-in-the-way) is in the way here too, and no change to a row's path can halve the total.

## 50 million wallets

`stage_cost source 12 50000000 100 uniform`, once, on five busy cores. The tables were on tmpfs, so **no read waited for a disk.**

| µs a withdrawal | Verify | Execute | Encode | Apply on each replica | Flush | Check |
|---|---|---|---|---|---|---|
| Wall | 3.3 | **17.2** | 1.3 | 1.6 to 1.9 | 0.5 | 0.5 |
| CPU | 2.8 | 22.9 | 1.0 | 1.6 to 1.9 | 0.4 | 0.5 |

Execution is in order, so its wall time allows 58,000 a second. Its look-ups run on up to six threads, and got 1.3 cores here: with three of its own it would pass 100,000, which was not measured. The balance cache holds at most an eighth of
these wallets, so nearly every sender is read from the tables. Both replicas and the remaining load took 1.1 to 1.5 GB. Each replica's tables took 4.6 GB, so 4 GiB cannot cache them, and a real host also needs 100,000 random reads a second from
its disk. Building the genesis state took up to 12 GB and 90 s for each replica.

## Stored bytes

`peak --scale 0.04 --duration-s 100`, with both releases at once on the same busy cores, one run each. The store was SeaweedFS, with `--offload-delay-ms 2000 --min-segment-bytes 65536`. Every run passed its checks.

| Bytes a transfer | 0.3.0 | `6d31f0e5` |
|---|---|---|
| Without a store, on three replicas | 1,983 | 2,045 |
| With one: in the store | 423 | 424 |
| With one: on the replicas | 820 | 986 |

The runs with a store had a fifth fewer epochs, and that of 0.3.0 another 6% fewer. A replica keeps its last 128 epochs and their blocks, so in 100 s much of the history has not moved. These runs do not show whether the last row's difference lasts.

## Against release 0.3.0

The column of `6d31f0e5`, here and above, also had a change to placement on hosts.
[`bulk-costs`](../../experiments/bulk-costs/run.sh) with 400,000 rows, alternately, on five busy cores and tmpfs. The backups are those of `recovery-drill --scenario peak --scale 0.04 --rate 3000 --duration-s 20`.

| | 0.3.0 | `6d31f0e5` |
|---|---|---|
| Export of three chains: CPU s of the command and the nodes | 1.79, 1.60, 1.67 | 1.59, 1.69, 1.80 |
| The same, wall s | 1.70, 1.55, 1.59 | 1.39, 1.42, 1.57 |
| Audit of a destination, CPU s | 0.44, 0.42, 0.48 | 0.37, 0.47, 0.49 |
| Audit of the source, CPU s | 0.57, 0.59, 0.58 | **0.71, 0.67, 0.71** |
| Catch-up of a wiped replica: wall s; CPU s | 1.0, 1.4, 0.4; 0.41, 0.40, 0.32 | 1.1, 0.9, 0.7; 0.29, 0.40, 0.24 |
| Backup under load; after a recovery, wall s | 3.4, 3.6; 4.1, 3.2 | 3.3, 3.1; 3.0, 4.1 |

The source's audit was slower because a payment holds its reference inline, and glibc returned and faulted in each epoch's pages. Medians of seven alternating runs on one export:

| Audit of the source | CPU s | Page faults | Peak MB |
|---|---|---|---|
| 0.3.0 | 0.48 | 35,000 | 92 |
| Unchanged | 0.55 | 53,000 | 137 |
| mimalloc | 0.53 | 49,000 | 198 |
| **glibc keeps up to 64 MiB in each arena** | 0.47 | 37,000 | 173 |

That row set glibc's variables. With the change built in, another seven runs gave 0.56 s, against 0.53 for 0.3.0 and 0.61 unchanged. `reconcile` was no slower than before, and would take 60% more memory, so only `audit` does that.

## Build settings

The release profile is unchanged. [Thin LTO gained 0 to 4%, and `opt-level = "s"` lost 14% or more](../replication/replica-cost.md#no-gain). Fat LTO with one codegen unit is **not measured:** its build did not finish in 15 minutes beside
other compilers, and CI and the README's first command build that profile. The release archive has [a profile-guided build](../measurements/profile-guided-build.md), which saves 16% at small epochs.
