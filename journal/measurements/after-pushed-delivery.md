# Where the time goes, after pushed delivery

**Questions for separate machines:** what do pushed delivery, partial membership, admission and leadership by speed change at full size, and where do 4,000 chains break?

The new build is `c2e00704`, with default settings. Each figure is one run with every answer checked. The figures of 0.3.0 (`9a4b1f3`) on separate machines are from
an earlier day and other machines, so they are no controlled comparison.

## On separate machines

24 hosts and 6 load machines, virtual machines of 8 cores, in three zones 2 ms apart. Their traffic goes through tunnels, which use their cores.

| | 0.3.0 | Now | 0.3.0, a zone cut off for 20 s | Now, likewise | Now, 4,000 chains |
|---|---|---|---|---|---|
| Scenario | `large-network`, 40 s | The same | `zipf-network`, 60 s | The same, with 4 million wallets | `large-network`, 30 s, 8 million wallets |
| Chains; transfers/s | 1,000; 150,000 | The same | The same | The same | 4,000; 200,000 |
| p50; p99; the longest, s | 0.61; 2.9; 9.1 | **0.30; 2.2;** 7.6 | 0.94; 15.8; 46 | 0.60; **40.6;** 51 | 34; **42% unfinished** |
| Each destination's median: half, 90% and the last of them, s | 0.59, 0.73, 1.2 | 0.29, 0.34, 0.63 | 0.93, 1.4, 11.3 | 0.49, 2.1, 19.4 | 21, unfinished |
| Mean ms: source commit, certificate, delivery, destination commit, certificate | 234, 97, 64, 202, 118 | 94, 49, 27, 62, 53 | 430, 121, 419, 321, 131 | 126, 64, 64, 87, 65 | 310, 96, **3,347**, 154, 102 |
| Their p99, ms | | 398, 125, 166, 245, 178 | | 703, 241, 668, 656, 239 | 2,314, 446, 52,979, 985, 468 |
| The median host, %: computing, kernel, disk wait, stolen, idle | 29, 27, 1, 9, 33 | 26, 27, 1, 10, 37 | 25, 25, 1, 19, 26 | 27, 27, 1, 8, 35 | 35, 38, 1, 7, 20 |
| Stolen from the four slowest hosts, % | Up to 59 | 22 to 40 | Up to 59 | 22 to 30 | 28 to 50 |
| The nodes' CPU for an offered transfer, µs | 475 | 504 | 505 | 509 | 822 |
| Elections and handovers | 41 | 353, none for a silent leader | 557 | 1,000 | 658 |
| The slowest 1% | Three chains on the slowest host | 71% go to one chain, whose host lost 13% and was 28% idle. Most are in two spikes of 2 to 3 s. | One chain, on the slowest host | One chain, mostly led on a host that lost 2% | Spread over hosts |
| Missed deadlines | 0 | 0 | **3** | **0** | **615** |

**The limit** is about 22 ms: nine round trips and four syncs in a row. At the floors of 6.2 µs a transfer and 0.6 ms an epoch, the first run's 6 million transfers and 458,000 epochs need 8 cores. They took 67.

- **The typical transfer** waits for two seals and two certificates, and the machines are busy with small units: 13 transfers an epoch and 1.8 a bundle. Half of their work is in the kernel. So the next gains are the cheaper epoch and fewer messages.
- **The tail is no longer the slowest host.** It is one destination. Why that chain fell behind was not profiled.
- **With the zone cut off, that destination's slowest transfers all waited for the end of the load** (H126). The p99 of the rows of second `t` is about `60 - t` s from second 12 on, which is before the cut. So a backlog got no share while new transfers
  arrived. The cause is untraced. No certificate missed its deadline.
- **4,000 chains start in 33 s,** where 3,000 of 0.3.0 did not start. They do not carry 200,000 transfers/s: delivery took seconds, gateways could not reach chains, and 572,000 connections were opened. No check of a balance or an answer failed.
- Handovers for speed were still going on after 40 s. Whether they end was not measured.

## On one machine

32 AMD EPYC cores without other work. The baseline is 0.3.0 with the [benchmark's patch](../../experiments/baseline-benchmark). Pairs ran alternately, once. A figure in brackets is another run of the baseline, on another such machine.

| Scenario | | p50; p99, ms | The nodes' CPU for a transfer, µs | Written, kB | Connections |
|---|---|---|---|---|---|
| `peak`, 20 s | 0.3.0 | 83; 135 (174) | 1,238 | 11.3 | 7,946 |
| | Now | 86; 152 | 1,151 | 11.2 | 6,285 |
| `peak --chain-count 1000`, 20 s | 0.3.0 | 282; 1,519 (1,686) | 1,971 | 12.1 | 129,307 |
| | Now | 239; **548** | 1,668 | 13.3 | 21,149 |
| `highest-rate`, 12 s | 0.3.0 | 807; 3,205 (6,302) | 144 | 2.9 | |
| | Now | 1,296; **8,233** | 159 | 3.0 | |

[2,000 chains](../protocol/aggregator-under-thousands-of-chains.md) pass with a p99 of 12.5 s. Further figures of the baseline: 300 idle chains use 1.4 cores and 2.4 GiB. On 60 chains and 6 cores, 4,000 unary
clients have a p99 of 1.9 s at 6,000 transfers/s, and miss a deadline at 12,000.

The new build ran each of these once, with notable CPU wait on the host, and passed every check:

| Load | Result |
|---|---|
| 300 idle chains | 0.93 cores and 1.6 GiB |
| 4,000 unary clients, 6,000 transfers/s | **p99 12.4 s**, worse than the baseline. The gateway used 2.07 cores, against 1.30. |
| 4,000 unary clients, 12,000 transfers/s | p99 31.6 s, with every transfer settled and no missed deadline. The two unary runs shared a machine, on separate cores. |
| `slow-host` | p99 969 ms in the window, against 395 ms in `hosts-baseline`, with 20 handovers |
| `zone-partition`, 6 hosts | p99 2.2 s during the partition, with no missed deadline |

## A regression on a saturated machine

At 200,000 transfers/s the new batching policy seals twice the epochs of 0.3.0, and the busiest chain refuses about 700,000 calls, whose retries make the tail (H122).
These variants ran once each, behind [switches](../../experiments/batching-switches/switches.patch):

| Variant | `highest-rate`: p99, s | Epochs | `OVERLOADED` | Elsewhere |
|---|---|---|---|---|
| 0.3.0 | 3.2 | 15,182 | 6,876 | |
| As built: 10% spare, doubling in 500 ms | 8.2, 11.7 | 32,912, 41,300 | 734,477, 713,115 | |
| 25% spare, 200 ms | 9.7 | 13,253 | 887,787 | `peak` 181 ms; 1,000 chains 1,108 ms, with 7% stolen |
| 20% spare, 100 ms | 3.4 | 15,326 | 515,703 | |
| 2 s of queue and of work in flight, instead of 0.75 and 1 | 5.6 | 32,275 | 2 | |

More spare CPU restores the epoch count, and a longer queue ends the refusals. **Neither is adopted.** Two similar variants differ by a factor of three, the one that ran on 1,000 chains doubled their p99,
and the combination is unmeasured. Try that first, with three runs of each.
