# Performance of releases 0.2.0 and 0.3.0

The figures are of release 0.2.0, or of the commit that they name.

## Cost of the correctness fixes

Three runs of `peak` for 30 s on each commit, made alternately on [one machine](#one-machine) whose CPUs other guests shared.
The p99 follows that sharing. Every run passed every check.

| Commit | p99, ms | The nodes' cores | Of those, the aggregator and the checkers | Written a transfer |
|---|---|---|---|---|
| Release 0.2.0, `71e131e` | 169, 136, 185 | 16.2, 15.2, 16.0 | 2.1, 2.0, 2.1 | 9.9 kB |
| `0e9fb1e`, just before 0.3.0 | 224, 160, 147 | 17.8, 17.4, 16.9 | 2.8, 2.8, 2.7 | 10.9 kB |

## Sizing

For 300 chains of three replicas and 2 million wallets. Each figure is the sum over all nodes, from the runs below.

| Transfers/s | Machine | Cores used | Memory (PSS) | Written a transfer | Stored a transfer |
|---|---|---|---|---|---|
| 0 | One of 32 cores | 1.1 | 2.2 GiB | | |
| 15,000, for 60 s | The same | 17 to 18 | 5.4 to 5.5 GiB | 10 kB | 2.5 kB |
| 170,000, for 20 s | The same, saturated | 20 to 21 | 12 to 14 GiB | 3.0 kB | 1.8 kB |

- Leave half of the cores free for bursts and the loss of a zone, and use CPUs that other guests do not share.
- CPU follows the number of epochs more than that of transfers. A longer [`seal_delay_ms`](../../docs/configuration.md#chain) saves CPU and adds latency.
- **Memory is not shown to level off.** After [30 minutes](memory.md#what-still-grew) a chain's replica still grew by 1.6 to 2 MiB
  an hour. See [its bounds](../../docs/architecture.md#memory).
- Longer runs store less for each transfer. [Object store](../../docs/object-store.md#sizing) has the disk for a day and a year, with and without a store.

## Method

```sh
cargo build --release -p buttonwood -p buttonwood-bench
target/release/buttonwood-bench generate --scenario NAME --seed N --output-directory trace
target/release/buttonwood-bench run --trace trace --output-directory result
```

[Benchmarks](../../docs/benchmark.md) describes each scenario. Unless stated, every answer is checked, and every run passed its checks. Latency runs from
a transfer's scheduled send time until the client learns of its certified credit. Cores are averaged over the load and the 5 s after it.
The journal has [each run](measurements-0.2.md).

## One machine

A 32-core AMD EPYC virtual machine runs all 912 nodes, with default settings, and the load. Each cell is the median and range of three
runs, made alternately with the same seeds and build profile. Each commit ran its own benchmark, and that of 0.1.0 sends sequential
transfer ids, which are cheaper.

**Other guests shared the host's CPUs**, and latency follows that. The virtual CPUs waited 100 to 331 s in each round of `692296d`, and 67 to 356 s in each of 0.1.0.
On a quiet host, `peak` for 30 s had a p99 of **129, 129 and 135 ms**, a worst chain's of 148 to 165 ms, and 14 to 15 cores.

| Scenario | Figure | Target | `692296d` | Release 0.1.0, `c15b583` |
|---|---|---|---|---|
| `peak`: 15,000 transfers/s for 60 s | p50, ms | | 102 (91 to 110) | 173 (172 to 183) |
| | p99, ms | 120 | **264** (162 to 281) | 270 (269 to 476) |
| | The worst chain's p99, ms | 150 | **294** (179 to 390) | 286 (282 to 561) |
| | The nodes' cores | 10 | **17.5** (17.3 to 17.9) | 15.2 (15.2 to 15.8) |
| `peak` beside 16 spinning processes, 20 s | p99, ms | 250 | **313** (225 to 508) | 1,167 (941 to 1,168) |
| `highest-rate --rate 170000`, 20 s | p99, ms | 2,000 at 300,000/s | **2,267** (1,896 to 3,303) | 6,785 (5,691 to 7,226) |

These ran the same way on `cd534d4`, which lacks the [overload delay](many-chains.md#the-overload-delay). The host was quiet for two of the three rounds.

| Scenario | Figure | Target | `cd534d4` | Release 0.1.0, `c15b583` |
|---|---|---|---|---|
| `shifting-peak`, 30 s | p99, ms | 120 | **185** (184 to 209) | 272 (269 to 278) |
| `spam`, 30 s | p99, ms | Within 10% of `peak`, which had 126 | 127 (123 to 130) | 267 (266 to 269) |
| `idle`, 20 s | Cores | 1.5 | 1.1 | 1.7 (1.6 to 1.7) |

The peak misses its targets because of the [CPU time of small epochs](../chain/batching-policy.md#full-size). About 170,000 transfers/s
[saturate the machine](many-chains.md#other-rates) during their bursts. On a quiet host, 0.1.0 had a p99 of 1.6 and 2.2 s at that rate.

### Profile-guided build

The figures above are of `cargo build --release`. With the [release archive's](../../docs/installation.md#from-a-release-archive) executable, chains take 16% less CPU at the peak's epoch sizes, and
7 to 10% less when saturated ([three pairs of runs each](profile-guided-build.md#measurements)). `scripts/build-optimized` prints its path, for `--node-binary`.
These are single runs of `ba2e0f8` on a quiet host.

| Scenario | Target | Measured |
|---|---|---|
| `peak`, 30 s | p99 of 120 ms, 150 for the worst chain, 10 cores | **124 ms**, 149 ms, **12.3 cores**. On a busy host, p99 was 161 and 407 ms. |
| `highest-rate`: 200,000/s for 15 s | | p99 of 1,287 ms, 3.0 kB written a transfer |
| `bursty-rate`: 300,000/s for 15 s | p99 of 2,000 ms, 1.5 kB written | **6,591 ms**, **2.7 kB**. The load generator fell behind. |

### Abuse and sick nodes

These [runs](../network/abuse.md#second-round) are of `1b4bc6c`, at 15,000 transfers/s.

| Scenario | Runs | Target | Measured |
|---|---|---|---|
| `abuse`, 30 s | 3 | p99 within 100 ms of `abuse-baseline` | 144 to 157 ms against 127 to 131 ms |
| `sick-sequencers`, 30 s | 1 | No missed 10 s deadline | Met. p99 of the next 5 s: stalled disk 269 ms, crash beside a dead replica 133 to 265 ms, isolated leader 3.4 to 6.6 s. |
| `sick-aggregator`, 54 s | 1 | The same | Met. Likewise 210 ms, 409 ms and 2.9 s. |

## Several hosts

These [benchmarks](../../docs/benchmark-hosts.md) ran on virtual machines of 8 cores, connected by tunnels. Further machines sent the load.
Each row is one run of a development build, which its link names.

| Run | Hosts | Target | Measured |
|---|---|---|---|
| [`peak`](../replication/failure-detection.md#runs-on-separate-hosts): the 5 s before each fault of run 4 | 12 | p99 ≤ 150 ms | 133 to **184 ms** |
| [10 minutes](../replication/failure-detection.md#ten-minutes-without-a-fault) with zones 60 ms apart and 10 ms of jitter | 12 | p99 ≤ 600 ms, no election | **707 ms**, no election |
| [`sudden-floods`](../chain/batching-policy.md#at-full-size): the other chains' first 5 s | 6 | p99 within 100 ms of before | **779 ms** after 189 ms. A second run, on reused hosts: 249 after 181 ms. |
| [`one-source` and `one-destination`](../chain/chain-throughput.md#shorter-ordered-stages), without AVX-512. **Answers are unchecked.** | 6 | 350,000/s | **188,000 and 316,000/s** committed |
| [Growing under load](../product/placement.md#run-3): its 3 s windows | 6 to 12 | p99 ≤ 300 ms | Median 175 ms, worst **892 ms** |

### Failures

These are [runs 4 and 5](../replication/failure-detection.md#runs-on-separate-hosts) of `peak` on 12 hosts in three zones. Their direct reads of
replicas all failed, and so checked nothing.

| Fault | Target, ms | p99 of the next 5 s, ms |
|---|---|---|
| The aggregator leader's host goes silent | 700 | 482 to 572 |
| The busiest sequencer's host goes silent | 700 | 532 to 625 |
| A gateway's and a relayer's hosts go silent | 700 | 566 to **728** |
| A zone is cut off both ways | 1,000 | 566 to 813 |
| A zone is cut off one way | 1,000 | 702 to **1,593** ([causes](../replication/failure-detection.md#one-way-cuts-traced)) |
| A host loses power | 500 | 399 to 487 |
| The busiest sequencer is paused: its chain | 800 | 470 and 579 |
| A host's disk drops to 20 operations/s, or stalls | 700 | 159 to 329 |
| A host other than the aggregator leader's loses 10% of its packets: after 5 s | 1.5 times the usual | 1.01 to 1.11 times |

The detection of one-way cuts has changed since. With 30 chains on one machine, a zone that cannot receive has
[491 to 495 ms](../replication/failure-detection.md#real-processes). Six saturated hosts of 2 cores had **two false elections** in 10 minutes.

## Not measured

These have figures only for [release 0.1.0](performance-0.1.md): the fixed cadence at full size, 1,000 chains,
and more than 12 hosts. No run has lasted two hours, and `aging-source` and `million` have no figure.
[Object store](../../docs/object-store.md#a-long-history) has the figures of a chain after 100 million withdrawals.

Two more benchmarks were last run on 0.1.0. Both need a release build of `buttonwood`.

| `cargo run --release -p buttonwood-bench --example` | Measures |
|---|---|
| `aggregator_rate -- --step-duration-s 4` | [Certificates a second](performance-0.1.md#the-aggregators-limit) for `--chain-count` simulated chains, until p99 exceeds 250 ms |
| `user_calls -- --transfer-count 1000000` | [Reads, export, audit and a replica's catch-up](performance-0.1.md#other-calls) after that many transfers |

## Components

These ran during the development of 0.2.0, on a 32-core machine that also ran other work. Each link has the method.
The [journal](../replication/network-recovery.md#the-drill-at-peak-load) has the times of backup and recovery.

| Work | Runs | Measured |
|---|---|---|
| [A wallet signature](../protocol/signatures.md) in a batch of 1,024 | 3 | 3.2 to 7.6 µs with AVX-512 IFMA; 10.8 to 13.5 µs with AVX2; 19.5 to 24 µs in the library |
| [Looking up a new transfer id](../chain/transfer-id-index.md#short-fingerprints) among 100 million random ones | 3 | 1.6 to 1.9 µs; 8.8 B stored for each |
| [Rerunning a finished payout](../product/payout-files.md#confirming-a-million-rows) of a million rows | 4 | 12 to 15 s |
| [A transfer behind a backlog](../network/delivery.md#release-02-isolation-and-failover) of 722,000 | 2 | A median of 254 ms; 250 ms without a backlog |

`cargo run --release -p buttonwood-chain --example stage_cost -- destination 10 2000000 100` times [each stage](../chain/busy-chain-stages.md) of
a chain that credits from 4,000 sources. Its arguments are `destination` or `source`, seconds, wallets and tokens. On a busy machine, three replicas and a checker
took about 11 µs of CPU for a credit, and 21 µs for a withdrawal among 2 million wallets. Among [50 million](../chain/transfer-cost-goals.md#50-million-wallets) that are used uniformly, one chain executes about 58,000 withdrawals a second.

`cargo run --release -p buttonwood-bench --example busy_destination -- --directory DIRECTORY` gives one real chain 240,000 credits a second from 3,999 simulated sources, beside 50,000 withdrawals, and checks
each credit. A sequencer's [main thread](../chain/busy-main-thread.md) takes 3 to 5 µs for each on a busy machine, so such a chain needs cores that it does not share.

## Protocol

These run from [`experiments/protocol`](../../experiments/protocol), and give the range of three runs on 0.1.0.

| Benchmark | Target | Measured |
|---|---|---|
| `witness-speed`: 500 claims and 500 withdrawals without a cache, beside AggLayer's crates | 12 times faster in 7 times fewer bytes | With 100 ms epochs, 2.4 to 2.8 µs and 431 B a pair: 30 to 41 times faster, 11 times smaller. With a checkpoint for nearly every source, as at the fixed cadence: 11.7 to 13.3 times faster, 9.3 times smaller. |
| `nullifier-set`: the nullifier set's witness bytes a claim, after 100,000 and after 10 million claims | Within 10% | In order: 29 B and 29 B. With a random 25% left unclaimed: 86 B and 131 B, because a new gap's path grows with the logarithm of the open gaps. The 45 B are about 11% of a whole claim of 420 B, so this model is at the limit. |

## Audits

The inputs are synthetic, and the generator prints their network id:

```sh
cargo run --release -p buttonwood-audit --example generate_exports -- DIRECTORY CHAINS WALLETS ROUNDS TRANSFERS_PER_ROUND
```

Each row is the range of three runs on 0.1.0 (`5c5458b`) with `--state`.

| Command | Generator arguments | Wall time | CPU time | Peak memory |
|---|---|---|---|---|
| `audit` of 500 withdrawals and 450 credits | `2 1000 10 100` | 0.03 to 0.23 s | 0.1 s | 16 MB |
| `audit` of 1.8 million withdrawals and as many credits, 676 MB | `2 1200000 300 12000` | 9.5 to 10.6 s | 73 to 76 s | 0.8 GB |
| The same file again | | 0.7 to 0.8 s | 2.8 to 3.0 s | 0.3 GB |
| `reconcile` of 300 exports with 900,000 transfers, 1.1 GB | `300 2000000 100 9000` | 5.4 to 5.5 s | 78 s | 0.4 GB |
| The same from the saved state alone | | 1.5 to 1.7 s | 15 to 16 s | 0.4 GB |

One chain's sequential replay takes about 4 µs of CPU for a withdrawal and a credit. On a busy machine, one run with 4.8 million
of each took 58 s and 1.3 GB, and left a state of 248 MiB.

## TypeScript SDK

`npm run benchmark --workspace sdk/typescript` runs one Node.js 20 process against a devnet of 2 chains, here with a
release build in `BUTTONWOOD_EXECUTABLE`. Each cell is the range of nine samples from three runs on 0.1.0, in milliseconds.

| Withdrawals | Sign | Submit, with verified receipts | Verify the receipts offline | Read the verified deposits |
|---|---|---|---|---|
| 1 | 1 to 14 | 22 to 71 | 4 to 7 | 13 to 23 |
| 100 | 10 to 30 | 34 to 81 | 10 to 22 | 14 to 19 |
| 20,000 | 1,860 to 2,260 | 2,470 to 3,340 | 1,310 to 1,670 | 592 to 1,030 |
| 20, of 1,000 outputs each | 192 to 404 | 823 to 1,200 | 552 to 927 | 725 to 916 |

With `waitForSettlement`, a client reaches 69% of its rate without, by its CPU time in `npm run benchmark:wait --workspace sdk/typescript`.

A minified browser bundle of the SDK and its dependencies had 251 kB in 0.1.0.
