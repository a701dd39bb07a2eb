# Performance of release 0.1.0

These runs are of 0.1.0 and earlier commits, whose benchmark sent sequential transfer ids.
[Performance](../../docs/performance.md) has the current figures.

Apart from those on [several hosts](#several-hosts), all figures are from one 32-core AMD EPYC virtual machine that also runs the load: 300 chains of three
replicas, 2 million wallets, default settings, a release build, and every answer checked. Latency runs from
a transfer's scheduled send time until the client learns of its certified credit.

```sh
cargo build --release -p buttonwood -p buttonwood-bench
target/release/buttonwood-bench generate --scenario NAME --seed N --output-directory trace
target/release/buttonwood-bench run --trace trace --output-directory result
```

[Benchmarks](../../docs/benchmark.md) describes each scenario. Other busy programs on the machine raise latency up to
fivefold, because nodes then [lengthen their intervals](../../docs/architecture.md#epochs).

## The customer's peak

`peak`, 15,000 transfers/s for 60 s: three runs (seeds 91 to 93) of each version, alternately.
Memory is that of all nodes. RSS counts the shared executable once for each process, and PSS once in all.

| | Baseline, `8bdf2a9` | Commit `5c5458b` |
|---|---|---|
| p50 of each run | 180\*, 303\* and 162 ms | 244\*, 166 and 169 ms |
| p99 | 4,944\*, 2,234\* and 263 ms | 2,557\*, 263 and 267 ms |
| The worst chain's p99 | 5,835\*, 2,427\* and 283 ms | 2,848\*, 276 and 280 ms |
| Cores, load generator included | 16.1 to 18.1 | 12.9 to 16.1 |
| RSS | 16.0 to 16.2 GiB | 16.1 to 16.4 GiB |
| PSS | 6.7 to 7.1 GiB | 4.6 to 4.9 GiB |
| Disk writes | 11.5 to 12.3 GiB | 9.5 to 10.0 GiB |
| Start until every chain is certified | 2.3 to 6.2 s | 2.0 to 2.3 s |

\* The virtual CPUs waited 526 to 650 s for the host's during these runs, and at most 21 s during the others. So the target
needs CPUs that other guests do not take. With those, latency is the same in both versions, because two epoch intervals set it.

`long-peak` is the same load for 5 minutes. One run of `5c5458b`:

| | Target | Measured |
|---|---|---|
| p99 | 400 ms | 313 ms. The first 30 s had 443 ms, while other guests took up to 15% of the CPUs' time, and each later 30 s had 267 to 283 ms. |
| The worst chain's p99 | 600 ms | 329 ms, and no missed deadline |
| Memory | 20 GiB, not growing | PSS is 4.9, 5.5, 5.7, 5.8 and 5.9 GiB after each minute. RSS sums to at most 17.6 GiB. **Growth [slows](memory.md), but no run shows that it ends.** |

## Highest rate

`highest-rate --rate R` runs for 60 s, with bursts of 1.8 R. The target is 200,000 transfers/s with p99 ≤ 2 s.
**It is missed; 170,000 is held.** Each row is one run of `5c5458b`.

| R | Seed | p50 | p99 | CPU a transfer | Peak PSS | Written |
|---|---|---|---|---|---|---|
| 170,000 | 89 | 0.87 s | 1.79 s | 160 µs | 13.5 GiB | 34 GiB |
| 200,000 | 81 | 1.08 s | **3.49 s** | 147 µs | 14.9 GiB | 39 GiB |
| 200,000 | 82 | 1.00 s | **4.23 s** | 148 µs | 15.0 GiB | 39 GiB |
| 200,000 | 83 | 4.55 s | **1.9 million rows unfinished** | 184 µs | 16.4 GiB | 34 GiB |

The first three passed every check. In the last, other guests took 10 to 24% of the CPUs' time, and the load generator fell
16 s behind. The checks that need its receipts [failed](../../docs/benchmark.md#outputs), and every chain's audit passed.

There are two limits, and both vary with the host ([analysis](../chain/disk-writes.md)):

- **CPU.** 32 cores give a transfer 160 µs at 200,000/s, so a burst's backlog drains slowly. On one day, the same build took from
  117 to 149 µs, with a p99 from 1.3 s upwards.
- **Disk.** The nodes write about 650 MB/s. This virtual disk takes 1,100 MB/s in a burst, and for long periods only 330 to 460.
  On a second machine every run met such a period, and p99 was 22 to 33 s. No run at these rates has lasted more than 70 s.

## Spam

Each table is of **one run**: the adaptive cadence of `7058301`, and the fixed one of `5c5458b`.

`spam-cost` sends the same 20 s of traffic in each window. The target is within 10% of the cost without spam,
and within 10% or 100 ms of its p99. Bytes are in MiB/s, and a chain's figures are the sum over its replicas.

| Adaptive cadence | No spam, before | 50 million a minute, spread | The same, aimed at chain 1 | 178 million a minute, aimed | No spam, after |
|---|---|---|---|---|---|
| p99, ms | 262 | 261 | 265 | 261 | 263 |
| Other chains: cores | 11.2 | 11.8 | 11.8 | 11.1 | 11.4 |
| Received | 36.6 | 36.4 | 36.5 | 36.5 | 35.7 |
| Written to disk | 175 | 175 | 175 | 169 | 158 |
| Witnesses | 15.8 | 15.8 | 15.9 | 15.9 | 15.9 |
| Chain 1: cores | 0.16 | 0.19 | 0.18 | 0.16 | 0.18 |
| Received | 0.84 | 0.84 | 0.84 | 0.84 | 0.82 |
| Written to disk | 3.3 | 4.8 | 4.1 | 3.0 | 3.8 |
| Witnesses | 0.27 | 0.27 | 0.27 | 0.27 | 0.27 |
| Aggregator: cores | 0.56 | 0.61 | 0.59 | 0.57 | 0.58 |

| Fixed cadence | No spam, before | 50 million a minute, spread | The same, aimed at chain 1 | 156 million a minute, aimed | No spam, after |
|---|---|---|---|---|---|
| p99, s | 18.3 | 18.3 | 18.3 | 18.3 | 18.4 |
| Other chains: cores | 4.4 | 4.2 | 4.4 | 4.8 | 4.8 |
| Received | 18.0 | 17.9 | 18.0 | 18.2 | 17.8 |
| Written to disk | 48 | 46 | 49 | 47 | 49 |
| Witnesses | 4.6 | 4.6 | 4.7 | 4.8 | 4.6 |
| Chain 1: claims a second | 25 | 25 | 525 | 1,525 | 25 |
| Cores | 0.09 | 0.09 | 0.10 | 0.12 | 0.12 |
| Received | 0.50 | 0.50 | **0.56** | **0.68** | 0.49 |
| Written to disk | 1.6 | 2.1 | 2.3 | 2.1 | 3.1 |
| Witnesses | 0.09 | 0.09 | **0.14** | **0.23** | 0.09 |
| Aggregator: cores | 0.13 | 0.14 | 0.14 | **0.16** | 0.15 |

- The highest spam rate that was certified is **178 million exits a minute**, by one source. The first, middle and
  last spam exit were claimed by hand after each step.
- At the adaptive cadence no single chain's witnesses grew by more than 6% over the first window, or its received bytes by
  more than 2%. The largest growth of one chain's CPU was 29%, and 19% in the last window, without spam: a quiet chain
  uses a few clock ticks in a window.
- **At the fixed cadence chain 1 misses the 10%**, because it credited 10,000 and 30,000 more exits in the aimed windows. Those
  steps began 2 and 4 s late, so the spam chain's quota had probably refilled, and exits within a quota are claimed
  automatically. The aggregator's CPU grew by 3 to 9% at 50 million a minute and 21% at the highest rate, and
  by 12% in the last window.
- One chain's disk writes follow its flushes, so 20 s do not resolve 10%: chain 1's differ by up to 43% at the
  adaptive cadence and 91% at the fixed one, and do not follow the spam rate.

## Restarts and long histories

A chain's restart kills all three replicas. Its figure is the longest time without a certificate.

| `spam-restart` of `3198666`, three restarts each | No spam | 250 million spam exits outstanding |
|---|---|---|
| The destination | 0.40 to 0.72 s | 0.32 to 0.46 s |
| A relayer: p99 of the next 5 s | 260 to 263 ms | 258 to 265 ms |

| `claim-history`, 296 sources | After 100,000 claims | After 10 million | Target |
|---|---|---|---|
| Witness bytes a claim, none unclaimed | 201 | 201 | Within 10% |
| With 25% unclaimed | 282 | 289 | Within 10% |
| Restart, none unclaimed | 2.0 to 2.6 s | **2.1 to 2.7 s** | 2 s |
| With 25% unclaimed | 2.2 to 2.4 s | **2.5 to 2.6 s** | 2 s |

That is one run of `5c5458b`. The four chains restart at the same moment, under 23,500 transfers/s. Creating the 20 million claims takes 5 minutes.
A restart hardly depends on the history, but **this run misses 2 s**. Its nodes had lengthened their intervals, so that all
chains had a p99 of 1.8 s, probably because of other guests: three minutes later they took 24% of the CPUs' time. A run of
`4d0386e` had restarts of 1.0 to 1.9 s after 10 million claims, and with its shorter epochs 306 and 423 B a claim.

## Overload

`overload` offers 400,000 transfers/s for 20 s. In one run of `3198666`, 261,000 to 297,000 transfers/s settled
while it lasted, and the backlog had settled by 40 s. The only refusals for load were 2.2 million retriable
`OVERLOADED`, PSS peaked at 19.3 GiB, and every check passed.

## Floods, failovers and hot wallets

Each range is over two runs: 30 s of `4d0386e`, and 60 s of `3198666` beside a compiler. `leader-deaths` has a third, of `5c5458b`.

| Scenario | Target | Measured |
|---|---|---|
| `floods` | p99 ≤ 1 s, to the flooded chain too | p99 268 to 276 ms, and the worst chain's 361 to 479 ms. The flooding clients sent 10,000 invalid and 6,700 to 8,700 valid claims a second. |
| `leader-deaths` | Over the next 5 s: p99 ≤ 2 s for the chain, and ≤ 2.5 s after the aggregator's leader | The chain's 349 to 466 ms; 255 to 264 ms after the aggregator's leader. A killed process closes its connections; replacing a silent leader takes 1.4 to 1.8 s. |
| `hot-wallets` | Settled within 2 s | The slowest transfer of a run took 358 to 365 ms |

## Other scenarios

Each row is **one run**, unless it says otherwise. None missed a 10 s deadline.

| Scenario | Target | Measured |
|---|---|---|
| `peak`, `--epoch-cadence fixed` | p99 ≤ 21 s | p99 18.3 s; the worst chain's 19.6 s; PSS 6.6 GiB. In `spam-cost` at this cadence, 18.3 s and 19.9 s, and PSS still rose slowly after 160 s, at 7.9 GiB. Both are of `5c5458b`. |
| `deep-exit-tree`, on 4 chains and a busy machine, two runs | Past 2^32 exits, a claim's bytes and time within 10% of those at 2^20 | 4.32 billion exits certified at 2 million a second, and the first, middle and last claimed. About 600 random claims have a mean of 961 and 974 B, against 951 and 960 B at 2^20. They take 61 and 59 ms, against 59 and 166 ms; other programs had lengthened the epochs of that last sample. |

## Several hosts

These are [benchmarks on several hosts](../../docs/benchmark-hosts.md), of commit `5cc47cd` with thin LTO unless a row or section says
otherwise. Each figure is **one run**, with every answer checked. Up to four runs of that commit overlapped, on separate machines.

- Each host is an AMD EPYC virtual machine with 8 cores and 32 GiB. One to nine more such machines send the load.
- Their speeds differ by up to a factor of 2, and some lose 10 to 50% of their time to other guests for minutes.
  A hash benchmark ranked them: the fastest are first in the topology file, so they get the busiest chains, and
  the slowest send the load. An fsync takes under a millisecond.
- Their traffic goes through tunnels, which add 2 to 3 ms to a round trip and take 1.2 to 1.6 of a busy host's cores.
  A physical network does better.

### Three zones

300 chains and 15,000 transfers/s on 12 hosts in zones 2 ms apart, with commit `4f8e36d`. No run broke a promise, failed a
transfer or missed a 10 s deadline. The [promise check](../testing/promise-check-hosts.md) has the method, and a run with spam and random faults.

| Run | Target | Measured |
|---|---|---|
| `spam` | p99 ≤ 500 ms | p99 300 ms; the worst chain's 320 ms |
| `peak`, with a rolling restart of every host in 48 s | p99 ≤ 1 s | p99 341 ms while it lasted, and 539 ms in its worst second |

One run of `peak` had these faults in turn. The target with a host or zone gone is p99 ≤ 3 s. **One of the three zone
cuts misses it** over the next 5 s.

| Fault | p99 of the next 5 s | p99 until 5 s after its end | p99 of its worst second |
|---|---|---|---|
| Zone a is cut off for 12 s | 2.54 s | 2.00 s | 3.25 s |
| Zone b, where the aggregator's leader started | **3.16 s** | 2.90 s | 3.30 s |
| Zone c | 2.24 s | 2.03 s | 3.02 s |
| A host with a gateway goes silent and loses power, for 12 s | 2.93 s | 2.03 s | 3.28 s |
| A host's disk is limited to 100 operations a second, for 15 s | 392 ms | 349 ms | 657 ms |
| The host of chain 0's sequencer is destroyed. Its replacement, at a new address, has caught up 19 s later. | 1.96 s | 1.49 s | 2.20 s |
| Every host loses power and its unsynced writes, for 3 s | 5.88 s | 5.76 s | 6.04 s |

Apart from the second run at 60 ms, these are of commits from `cbf58d2` to `1f78866`, with a gateway on every host:

| Run | Hosts | Target | Measured |
|---|---|---|---|
| `spam`, zones 60 ms apart, load in one of them | 9 | No false election; p99 within 25% of 915 ms | Two runs, without an election. p99 1,145 ms, which is 25.1% above: **a narrow miss**. With `5cc47cd` and another seed, 990 ms or 8.2% above. |
| `spam`, zones 2 ms apart | 9 | p99 ≤ 500 ms | p99 325 ms. On 6 hosts most seconds had 450 to 800 ms. |
| `peak`, with a zone cut off | 6 | p99 ≤ 3 s | **4.6 s**: the four hosts that remain are too few |

The 915 ms are 11 round trips, two epoch intervals, two checkpoint intervals and 15 ms of batching. In the first run at
60 ms the spam began about 24 s late, because its process first has to win a race for the chain.

### 1,000 chains

20 million wallets and 150,000 transfers/s for 30 s, with bursts of 1.8 times that, on 24 hosts in three zones
(192 cores, without the load machines). The targets are p99 ≤ 1 s, and ≤ 2 s for the worst chain. Chain 0 sends 30% in
`large-network` and 13% in `zipf-network`. Every run passed every check, without an election.

| Scenario | Commit | Changed in the topology | p50 | p99 | The worst chain's |
|---|---|---|---|---|---|
| `large-network` | `3198666`, fat LTO | Nothing | 321 ms | 814 ms | 1.36 s |
| `large-network` | `5cc47cd` | The aggregator's first host has no chain | 368 ms | 850 ms | 1.29 s |
| `zipf-network` | `5cc47cd` | The same | 377 ms | 946 ms | 1.53 s |
| `zipf-network` | `5cc47cd` | Nothing | 569 ms | **2,228 ms** | **2.68 s** |

In the last run the aggregator's leader shared a host with 137 other nodes, which `3198666` avoids by itself. After it, four
hosts that had lost 11 to 16% of their time to other guests, that one among them, were exchanged for the other runs.

The aggregator's leader used 0.9 cores. 1,000 chains ask it for at most 10,000 certificates a second, a quarter of
[its limit](#the-aggregators-limit) on one machine.

### Highest rate

`--rate R --duration-s 30`: 300 chains in four zones, with bursts of 1.8 R. The target is p99 ≤ 2 s, and 1.7 times
the rate for each doubling. Every run passed every check, without an election.

| Scenario | Hosts | Highest rate with p99 ≤ 2 s | Its p99 | Times the row above | Higher rates and their p99 |
|---|---|---|---|---|---|
| `peak`: chain 0 sends 30% | 4 | 70,000/s | 1.64 s | | 80,000/s: 2.06 s |
| | 8 | 130,000/s | 1.81 s | 1.86 | 150,000/s: 7.2 and 19.8 s. 180,000/s: 12.3 s. |
| | 16 | 220,000/s | 780 ms | 1.69 | 240,000/s: 2.5 s. 270,000/s: 4.8 s. |
| | 32 | 260,000/s | 844 ms | **1.18** | 330,000/s: 17.4 s |
| `zipf-rate`: chain 0 sends 16% | 32 | 480,000/s | 1.34 s | | None tried. 360,000/s had 637 ms. |

The step to 16 hosts is just under the target. Up to 16, the hosts of the gateways and relayers are full in a burst,
and on 16 the busiest destination's credits are the first to be late. On 32,
**the bottleneck is the busiest chain**, so 1 million a second is missed: at 330,000/s chain 0
certified 83,000 of its 99,000 exits a second, while the next three sources had a p99 of 0.8 s
([analysis](cluster-limits.md)).

### Sizing

Sums over all hosts, averaged over a run and the 5 s after its load. Leave half of the cores free for bursts, the kernel
and the loss of a zone: above 80%, nodes lengthen their intervals. The rates of the 4 to 32 hosts are the highest that passed.

| Chains | Wallets | Transfers/s | Hosts | Cores that the nodes use | Memory (PSS) | Disk a day, at least |
|---|---|---|---|---|---|---|
| 300 | 2 million | 15,000 | 9, or 12 to lose a zone | 18 | 7.3 GiB | 3.6 TB |
| 300 | 2 million | 70,000 | 4 | 16 | 7.6 GiB | 17 TB |
| 300 | 2 million | 130,000 | 8 | 28 | 9.6 GiB | 31 TB |
| 300 | 2 million | 220,000 | 16 | 49 | 12 GiB | 53 TB |
| 300 | 2 million | 260,000 | 32 | 66 | 13 GiB | 63 TB |
| 300, none above 16% | 2 million | 480,000 | 32 | 86 | 20 GiB | 116 TB |
| 1,000 | 20 million | 150,000 | 24 | 67 | 28 GiB | 36 TB |

Memory is that of the first minute, and [grows further](#the-customers-peak). The disk column is computed from 2.8 kB
a transfer, which the archives and stores of all replicas held after 7.2 million transfers at 240,000/s. Lower rates
have smaller epochs, and need more for each transfer. History is never pruned.

## The aggregator's limit

```sh
cargo build --release -p buttonwood
cargo run --release -p buttonwood-bench --example aggregator_rate -- --step-duration-s 4
```

This starts only the aggregator's three processes, and acts as 1,000 chains, each with its own connection. They
submit signed and attested headers on an open-loop schedule, as sequencers do, and every certificate is verified. No
node subscribes to checkpoints, so these calls are nearly all that a network asks of the aggregator. The rate rises
until p99 exceeds 250 ms.

The limit is **40,000 certificates a second**. 1,000 chains need 10,000 with 100 ms epochs. The table has the range of
two runs over loopback, built without fat LTO, on a machine that ran nothing else. Steps of 4 s are shorter than the
10 s between flushes, so a longer run may hold less.

| Certificates/s | p50 | p99 | The leader's cores | A follower's |
|---|---|---|---|---|
| 10,000 | 22 to 24 ms | 34 to 42 ms | 1.0 to 1.2 | 0.1 |
| 20,000 | 29 to 41 ms | 45 to 65 ms | 1.6 to 2.2 | 0.1 to 0.2 |
| 40,000 | 74 to 82 ms | 118 to 161 ms | 4.0 to 4.1 | 0.2 |
| 50,000 | 160 to 167 ms | 272 to 284 ms | 3.8 | 0.2 |

## Other calls

```sh
cargo build --release -p buttonwood
cargo run --release -p buttonwood-bench --example user_calls -- --transfer-count 1000000
```

This starts three chains and sends that many transfers from chain 0, a tenth of which stay unclaimed. A
million make epochs of about 10,000. It then makes each call 200 times through a gateway, one at a time, each
about another old transfer. A JSON call opens a connection; the others use the Rust SDK, which verifies what
it gets. The files are in the page cache. The first column is the range of three runs on a busy machine (load average
40 to 75), and the others of two runs on an idle one.

| Call, in ms | 200 transfers, p50 | 1 million, p50 | 1 million, p99 |
|---|---|---|---|
| Balance | 0.6 to 0.7 | 0.7 to 0.9 | 1.1 to 1.6 |
| Balance, JSON | 0.6 to 0.8 | 0.7 to 0.9 | 1.3 to 1.5 |
| Transfer status | 1.2 to 1.7 | 1.8 to 1.9 | 2.3 to 5.7 |
| Transfer status, JSON | 1.2 to 2.4 | 1.6 to 2.1 | 5.0 to 6.6 |
| Claim proof | 0.3 to 0.5 | 0.6 | 0.9 to 2.7 |
| Witness, executed by the SDK | 0.8 | 17 to 18 | 27 |
| Repeated withdrawal, which waits for the gateway's batching | 11 to 101 | 11 | 13 |
| History, up to 100 entries | 0.5 to 0.8 | 3.3 | 4.1 to 10 |
| History, JSON | 0.6 to 1.2 | 2.7 to 3.3 | 6.9 to 7.2 |
| History of an unused wallet | 0.6 to 0.8 | 0.7 to 0.8 | 0.9 to 1.2 |
| A sender's unclaimed transfers, one page | 1.0 to 1.6 | 25 to 27 | 31 to 49 |
| A recipient's unclaimed transfers | 1.4 to 1.7 | 2.1 to 2.3 | 2.8 to 4.8 |
| Search by transfer id | 1.2 to 2.3 | 0.8 to 0.9 | 1.2 to 1.4 |
| Up to 100 certificates | 0.8 to 1.0 | 1.9 to 2.3 | 2.6 to 3.1 |

| The whole history | 200 transfers, in ms | 1 million, in transfers/s |
|---|---|---|
| Subscription from height 1 | 1 | 1,975,000 to 2,013,000 |
| Export (264 MB for a million) | 6 to 20 | 430,000 to 465,000 |
| Audit on all cores | 4 to 34 | 532,000 to 568,000 |
| Audit on one core | 8 to 51 | 44,000 to 52,000 |
| Catch-up of a wiped replica, from its start | 198 to 533 | 591,000 to 673,000 |

The busiest chain of the peak sends 4,500 transfers/s, and the default quota is 20,000/s. On an idle devnet of
300 chains, `FindTransfers`, `FindWallet` and a recipient's `ListUnclaimedTransfers` had medians of 38 to 50 ms
over 20 JSON calls each; the gateway's first search took 324 ms.

## Protocol

These run from [`experiments/protocol`](../../experiments/protocol), and give the range of three runs.

| Benchmark | Target | Measured |
|---|---|---|
| `witness-speed`: 500 claims and 500 withdrawals without a cache, beside AggLayer's crates | 12 times faster in 7 times fewer bytes | With 100 ms epochs, 2.4 to 2.8 µs and 431 B a pair: 30 to 41 times faster, 11 times smaller. With a checkpoint for nearly every source, as at the fixed cadence: 11.7 to 13.3 times faster, 9.3 times smaller. |
| `nullifier-set`: the nullifier set's witness bytes a claim, after 100,000 and after 10 million claims | Within 10% | In order: 29 B and 29 B. With a random 25% left unclaimed: 86 B and 131 B, because a new gap's path grows with the logarithm of the open gaps. The 45 B are about 11% of a whole claim of 420 B, so this model is at the limit. |

## Audits

The inputs are synthetic, and the generator prints their network id:

```sh
cargo run --release -p buttonwood-audit --example generate_exports -- DIRECTORY CHAINS WALLETS ROUNDS TRANSFERS_PER_ROUND
```

Each row is the range of three runs of `5c5458b` with `--state`.

| Command | Generator arguments | Wall time | CPU time | Peak memory |
|---|---|---|---|---|
| `audit` of 500 withdrawals and 450 credits | `2 1000 10 100` | 0.03 to 0.23 s | 0.1 s | 16 MB |
| `audit` of 1.8 million withdrawals and as many credits, 676 MB | `2 1200000 300 12000` | 9.5 to 10.6 s | 73 to 76 s | 0.8 GB |
| The same file again | | 0.7 to 0.8 s | 2.8 to 3.0 s | 0.3 GB |
| `reconcile` of 300 exports with 900,000 transfers, 1.1 GB | `300 2000000 100 9000` | 5.4 to 5.5 s | 78 s | 0.4 GB |
| The same from the saved state alone | | 1.5 to 1.7 s | 15 to 16 s | 0.4 GB |

One chain's sequential replay takes about 4 µs of CPU for a withdrawal and a credit. On a busy machine, one run with 4.8 million
of each took 58 s and 1.3 GB, and left a state of 248 MiB. One `export --all-chains` of 6 chains that carried
10,000 transfers/s wrote 93 MiB in 1.8 s.

## TypeScript SDK

`npm run benchmark --workspace sdk/typescript` runs one Node.js 20 process against a devnet of 2 chains, here with a
release build in `BUTTONWOOD_EXECUTABLE`. Each cell is the range of nine samples from three runs, in milliseconds.

| Withdrawals | Sign | Submit, with verified receipts | Verify the receipts offline | Read the verified deposits |
|---|---|---|---|---|
| 1 | 1 to 14 | 22 to 71 | 4 to 7 | 13 to 23 |
| 100 | 10 to 30 | 34 to 81 | 10 to 22 | 14 to 19 |
| 20,000 | 1,860 to 2,260 | 2,470 to 3,340 | 1,310 to 1,670 | 592 to 1,030 |
| 20, of 1,000 outputs each | 192 to 404 | 823 to 1,200 | 552 to 927 | 725 to 916 |

A minified browser bundle of the SDK and its dependencies has 251 kB.
