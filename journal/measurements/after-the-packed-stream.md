# Where the time goes, after the packed stream

After the checker's submission, the packed stream, pushed routes and the fixes of [the profile on separate hosts](saturation-on-separate-hosts.md). Each figure is one run with default settings, and every run passed all checks.
[The earlier table](after-pushed-delivery.md) has release 0.3.0. Each cluster had other machines, so figures of different days are no controlled comparison.

## On separate machines

Virtual machines of 8 cores in three zones 2 ms apart, with 4 or 5 more for the load. Their traffic goes through tunnels, which take about 0.7 cores of each. In the runs of `416a6585`, the hosts of the two busiest chains that were profiled lacked AVX-512.

| | First target | A zone is cut off for 14 s | Growth, a quarter | Growth, half |
|---|---|---|---|---|
| Commit; hosts | `416a6585`; 24 | `196de413`; 24 | `196de413`; 24 | `416a6585`; 30 |
| Scenario; wallets | `large-network`, 40 s; 8 million | `zipf-network`, 60 s; 4 million | `growth`, 45 s; 4 million | `growth`, 36 s; 8 million |
| Chains; transfers/s | 1,000; 150,000 | 1,000; 150,000 | 4,000; 50,000, and 150,000 for 15 s | 4,000; 100,000, and 300,000 for 12 s |
| p50; p99; the longest, s | 0.27; **1.39;** 4.9 | 0.27; 2.6; 21 | 0.58; 13.5; 21 | 0.78; **12.8;** 24 |
| p99 of 2 s of rows | 0.39 to 1.7 s | 0.7 to 1.0 s before. **4.1 s** for the 5 s after the cut, and 0.5 to 1.5 s from the return on. | 0.4 to 1.2 s before the peak | 0.9 to 1.0 s before the peak, and again 6 s after it |
| Each destination's median: half, 90% and the last of them, s | 0.26, 0.30, 0.36 | 0.27, 0.32, 0.40 | 0.37, 0.58, 6.5 | 0.51, 0.71, 5.5 |
| Mean ms: source commit, certificate, delivery, destination commit, certificate | 150, 32, 34, 75, 35 | 136, 40, 60, 79, 42 | 388, 58, 368, 868, 90 | 545, 88, 169, 374, 81 |
| A typical host, %: computing, kernel, disk wait, stolen, idle | 30, 28, 1, 5, 36 | 23, 24, 1, 8, 42 | 24, 29, 1, 6, 39 | 28, 31, 1, 2, 34 |
| The most stolen from a host, % | 32 | 27 | 47 | 23 |
| The nodes' cores; CPU for a transfer, µs | 70; 523 | 62; 466 | 61; 865 | 89; 611 |
| Epochs a second; transfers in a bundle | 10,200; 1.8 | 9,800; 1.6 | 13,800; 2.1 | 13,500; 2.4 |
| Elections and handovers | 193 | 1,048 | 455 | 569 |
| The slowest 1% | 85% come from chain 0, most of them in two seconds. Its leader moved. | 96% were sent within 3 s of the cut | All go from chain 0 to chain 1 | All go to chain 1, and 89% come from chain 0 |
| Missed deadlines | 0 | 0 | 0 | 0 |

**The limit** is about 22 ms: nine round trips and four syncs in a row. At the floors of 6.2 µs a transfer and 0.6 ms an epoch, the first run needs 7 cores. It took 70.

- **The typical transfer** waits for its two seals, which hosts space to stay a third idle. The machines are busy with small units, and half of their work is in the kernel.
- **The tail is the two busiest chains.** At the peak of 300,000/s, chain 0 is offered 81,000 withdrawals/s and chain 1 120,000 credits/s. Their sequencers took 2.2 and 2.6 cores, and their main threads 0.3 and 0.75.
  Without AVX-512, signatures were about half of chain 0's profile.
- **A quarter of chain 1's profile is the kernel zeroing fresh pages,** although the allocator now keeps freed ones for 10 s. Its memory grows with its backlog, and on these virtual machines a first touch is slow.
- **So the growth target's 600,000/s was not run:** half of it already exceeds those two chains. The hosts are a third idle then.
- The longest transfers of the two runs of `196de413` were an operation that the SDK had dropped. The one of 24 s in the last run is not traced.
- Handovers for speed go on throughout these short runs. Whether they end was not measured.

## On one machine

32 AMD EPYC cores without other work, on `591ff219`. "Before" is `c2e00704`, on another such machine.

| Scenario | p50; p99, ms | Before | The nodes' CPU for a transfer, µs | Before | Written, kB |
|---|---|---|---|---|---|
| `peak`, 20 s | 77; **119** | 86; 152 | 1,070 | 1,151 | 11.4 |
| `peak --chain-count 1000`, 20 s | 204; **416** | 239; 548 | 1,478 | 1,668 | 11.5 |
| `highest-rate`, 15 s | 411; **1,757** | 1,296; 8,233 | 130 | 159 | 2.9 |

Three alternating runs on one such machine, of `f8a2e600` and of `8d2032b7`. The first run of the latter had the most steal time.

| Scenario | Figure | `f8a2e600` | `8d2032b7` |
|---|---|---|---|
| `peak`, 15 s | p99, ms | 162, 183, 158 | **189,** 123, 120 |
| | The nodes' CPU for a transfer, µs | 1,224, 1,253, 1,198 | 1,215, 1,107, 1,056 |
| | Written, kB | 11.1, 11.1, 11.1 | 11.5, 11.6, 11.6 |
| `highest-rate`, 8 s | p99, s | 8.9, 8.7, 7.1 | 2.4, 1.5, 1.5 |
| | The nodes' CPU for a transfer, µs | 182, 187, 172 | 143, 136, 138 |

| Idle chains | Ready after | Cores | PSS |
|---|---|---|---|
| 300 | 2 s | 0.79 | 1.4 GiB |
| 4,000, within 32,768 process ids | 29 s | 10.7 | 18.5 GiB |

**Cost has hardly moved.** [A replica's loop](../replication/replica-loop.md) and [the copies of a row](../chain/row-copies.md) both found flat profiles, and say what stands in the way.
