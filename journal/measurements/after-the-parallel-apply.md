# Where the time goes, after the parallel apply

After AVX2 signatures, paged maps, the parallel apply and fewer idle wake-ups. Each figure is one run with default settings unless it says otherwise. Every run in the tables passed all checks and missed no deadline.
[The earlier table](after-the-packed-stream.md) has 1,000 chains on separate machines, and a lost zone.

## Half of the growth target

30 hosts and 5 load machines, all virtual machines of 8 cores about 2 ms apart. Their traffic goes through tunnels, which take about 0.7 cores of each. The runs had 4,000 chains and 8 million wallets, at 100,000
transfers/s, and 300,000/s for a third of the time. No zone was lost. The last three replayed one trace of 45 s on the same machines, in this order.

| | `f0fb6dc4`, 36 s, other machines without AVX-512 | `0be736e2` | `88c5e264`, before these changes | `0be736e2`, with chains 0 and 1 at nice -15 |
|---|---|---|---|---|
| p50; p99; the longest, s | 0.82; 17.7; 26 | 0.43; **28.4;** 42 | 0.50; **26.2;** 29 | 0.50; **10.2;** 20 |
| p99 just before the peak, s | 1.0 | 0.5 to 0.6 | 0.7 to 1.2 | 0.4 to 0.6 |
| Each destination's median: half, 90% and the last of them, s | 0.43, 0.65, 8.8 | 0.26, 0.35, 13.7 | | 0.37, 0.53, 3.5 |
| Mean ms: source commit, certificate, delivery, destination commit, certificate | 680, 78, 114, 824, 86 | 190, 36, 1,430, 3,192, 75 | | 160, 39, 124, 98, 49 |
| Chain 1 at the peak, where it is sent 120,000/s: credits; epochs a second | | About 25,000; 3.5 | About 40,000; 3.3 | **About 115,000; 20** |
| Its leader's host, %: computing, kernel, stolen, idle | | 34, 28, 9, 28 | 33, 26, 14, 26 | 34, 29, 1, 35 |
| A typical host, likewise | | 25, 29, 4, 41 | | |
| The most stolen from a host; from a load machine, % | 11; 59 | 35; 7 | | Not recorded; 48 |
| The nodes' CPU for a transfer, µs | 619 | 589 | 582 | 547 |
| Elections and handovers | 350 | 367 | 449 | 1,090 |
| The slowest 1% | From chain 0 to chain 1 | The same | To chain 1 | To chain 1 |

**The limit** is about 22 ms: nine round trips and four syncs in a row. At the floors of 6.2 µs a transfer and 0.6 ms an epoch, the second run needs 11 cores. It took 76.

- **The changes did not move the p99.** The guess was that chain 1's applier thread was saturated. With a parallel apply, its whole leader took 0.94 cores at the peak.
- **Chain 1 mostly waits.** Its leader shared a host with small chains that took 3.6 cores. As soon as their load ended, the same process credited 195,000/s. A host of the aggregator was 90% idle meanwhile.
- **The last run points to scheduling or placement, but does not prove it.** Besides the priority, chain 1's leader moved to a host with less steal, and three runs had already touched the machines' memory.
  The nodes' stages then had a p99 of at most 2 s each, and clients saw 8 s from the source's certificate on. One load machine lost 48% of its CPU, which may explain that.
- **The first run on new machines starts slowly:** a p99 of 6.7 and 9.6 s in the first second, against 1.2 and 1.4 s in later runs.
- **The next attempts** are a lower priority for chains of a low weight, and fewer chains on the hosts of the busiest ones. The full target of 600,000/s has still not been run.

## 4,000 chains at 15,000 transfers/s

On one machine of 32 cores, that run was stopped after 5 minutes without a result. These figures are from the 30 hosts, where the nodes took 50 to 55 cores. The usual p99 was 0.2 to 0.5 s.

| During the load | It took | The worst second's p99 | Goal |
|---|---|---|---|
| Chain 5's sequencer is killed | | 0.39 s for that chain over the next 5 s | 1 s |
| `status` | 0.5 s | No change | 10 s, and a rise of under half |
| `status --replicas` | About 7 s | **2.7 s** | The same |
| `deploy status` | 8.0 s | **0.6 s** | The same |
| `list-token` | 0.6 s | **3.7 s** | The same |
| `admit-chain` | 0.8 s | **3.7 s** | The same |
| `rotate-key operator` | **13.7 s** | **7.5 s** | The same |

The first and third rows ran `f0fb6dc4`, and the others `0be736e2`. Why a registry change delays transfers is not traced. The suspect is that 4,000 sequencers fetch it from the aggregator at once.

## On one machine

32 AMD EPYC cores without other work. Three alternating runs:

| Scenario | Figure | `88c5e264` | `3a4d26cb` |
|---|---|---|---|
| `peak`, 12 s | p99, ms | 122, 119, 143 | 129, 118, 119 |
| | The nodes' CPU for a transfer, µs | 1,061, 1,083, 1,118 | 1,065, 1,031, 1,045 |
| | Written, kB | 12.0, 12.0, 11.9 | 12.0, 11.7, 11.7 |
| `highest-rate`, 8 s | p99, s | 2.9, 1.7, 1.6 | 1.7, 1.1, 1.0 |
| | The nodes' CPU for a transfer, µs | 140, 140, 141 | 134, 134, 135 |

Returns, outflow limits, signed answers and API keys lie between these commits too. Their own cost when unused is not separated.

Single runs, each commit on another such machine:

| Scenario | `88c5e264` | `96d419cd` |
|---|---|---|
| `one-source`, 12 s at 350,000/s: p99; CPU for a transfer | 6.0 s; 65 µs | 2.5 s; 55 µs |
| `one-destination`, likewise | 7.0 s; 68 µs | Stopped after 100 s, on a host with much steal. Beside other work it passed with 12.6 s, and its load generator fell behind. |
| `peak --chain-count 1000`, 12 s: p99 | | 309 ms |
| `idle`, 300 chains, their first 30 s | | 0.74 cores |
| `peak` with a power loss of 2 s: the longest transfer | 16.6 and 15.5 s | 16.4 s |
| `peak --seal-delay-ms 10`: p99 | | 255 ms against 119, on `fa660052` |

**Cost has still hardly moved.** [The counts of a small epoch](../replication/small-epoch-counts.md) and [the stages of a busy chain](../chain/busy-chain-stages.md) say what stands in the way.
