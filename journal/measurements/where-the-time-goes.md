# Where the time goes

Release 0.4.0 and the builds before it. Each figure is one run with default settings unless it says otherwise. [The earlier table](after-the-parallel-apply.md) has the killed sequencer and the cost of idle chains.

**The growth target is missed, and at its rate the network can collapse.** No completed check found a wrong answer.

## The growth target

30 hosts and 8 load machines, all virtual machines of 8 cores about 2 ms apart, whose traffic goes through tunnels. A host lost a median of 11 to 15% of its CPU to steal, and the worst one 39 to 62%. The load machines
lost up to 54%. The first two runs share machines, and so do the last two. All have 4,000 chains, and three times the lower rate in their second third. The wallet counts keep the preparation short; the disks' limit was not tried.

| | `a53b9efc` | `7a504e16`, with [the new placement](../product/dominant-chains.md) | 0.4.0 | 0.4.0, with a zone cut off for 10 s at the peak |
|---|---|---|---|---|
| Transfers/s; seconds; wallets | 200,000 and 600,000; 45; 8 million | Half of that rate | Half of that rate | 200,000 and 600,000; 60; 20 million |
| p50; p99, s | 7.8; **5.7% unfinished** | 1.2; **13.2** | 1.7; **15.8** | **72% unfinished** |
| Missed deadlines | 115 | 1 | 49 | 7,626 |
| Each destination's median: half, 90% and the last of them, s | 2.9, 5.2, 31 | 0.71, 1.1, 6.8 | 0.92, 1.8, 8.5 | |
| Mean ms: source commit, certificate, delivery, destination commit, certificate | 901, 86, 559, 184, 71 | 324, 51, 111, 272, 67 | 272, 72, 282, 175, 64 | 431, 104, 6,338, 406, 117 |
| A typical host, %: computing, kernel, stolen, idle | 32, 33, 11, 21 | 26, 26, 15, 26 | 24, 26, 14, 24 | 32, 32, 13, 18 |
| The nodes' CPU for a row, µs | 400 | 532 | 562 | 454 |
| Elections and handovers; connections opened | 2,236; 683,000 | 1,157; 319,000 | 1,822; 520,000 | 7,766; 3.4 million |
| The slowest 1% | From chain 0. The load generator also fell behind. | To chains 0, 1 and 2 | To chain 1, and after its source's certificate | |

**The limit** is about 22 ms: nine round trips and four syncs in a row. At the floors of 6.2 µs a transfer and 0.6 ms an epoch, the third run needs 6 cores. It took 81. Half of the rate had a p99 of 26 to 28 s and no missed
deadline [before](after-the-parallel-apply.md), on other machines. **No run compares the old and the new code's deadlines on the same machines.**

- **The largest bottleneck was the busiest destination's main thread,** which waited for a CPU. With a host of its own it credits 100,000 to 113,000 a second instead of 24,000, and commits in 25 ms.
- **Then both busy sequencers stayed on a slow host,** because [an idle move had used up their minute](../replication/leadership-follows-speed.md#an-idle-move-used-up-the-minute). That is the second run's tail. In the third, both led from idle hosts.
- **The third run's tail is not traced.** The nodes' stages have a p99 of at most 4 s, and clients saw 13.7 s from the source's certificate on. That leaves the subscription's path through a gateway, and the load machine. Its first 10 s, in which
  gateways first dial every chain, had a p99 of 5 to 10 s and missed deadlines.
- **The last run collapsed in its first seconds,** at 200,000/s and before the cut. Sequencers reported lost relayers and handed over, and each successor dialled the whole hub again. It had not recovered 25 s after the load.
  The first run had no such report. Two changes between them may feed that storm: a sequencer leaves lost relayers sooner under overload (`ecbf722d`), and an idle move no longer delays the next. Neither was tested alone (H151).
- The rate and the chain count were not raised further.

### What stands in the way

**Wake-ups of small replicas.** An ordinary host runs about 400. At 100,000/s they woke 14,000 times a second, for 150 µs each, with a flat profile. The tunnels took up to 1.4 cores more, and the idle network alone takes a fifth of a host.
Its active chains got 2,700 messages a second from relayers, 1,000 from followers, 700 from checkers, and 2,500 from leaders and gateways. No single source is a third.

`seal_delay_ms = 400` did not help at the full rate: small chains still took about 3 cores of each host. So bundles and calls cost as much as epochs. Fewer wake-ups need many chains in one process, or one connection for each host.

## 24 hosts

The first set of machines, with a median steal of 12 to 17%.

| Run | Build | Measured | Goal |
|---|---|---|---|
| `zipf-rate`, 300 chains, 8 s at each of 400,000, 600,000, 800,000 and 1 million/s | `a53b9efc` | Each second's p99: 0.4 to 2.0, 1.2 to 3.1, 1.6 to 4.6 and 2.2 to 4.0 s. 122 µs a transfer. | 2 million/s at 2 s |
| `large-network`, 40 s | `7a504e16` | p50 0.29 s, p99 **1.35 s.** One host with 24% steal led the destinations of 60% of the slowest 1%. | 0.4 s |
| `zipf-network`: the 5 s after a zone is cut off | `7a504e16` | **4.2 s,** after 1.9 s before it. No missed deadline. | 2 s |
| That zone's return, 22 s later | | 0.7 to 1.5 s in each of the next 10 s. Its catch-up was not timed. | 1 s |
| `large-network` for 10 minutes, with 8 million wallets, **stopped before its audits** | `a53b9efc` | No follower found its leader silent. **About 3,000 changes of leader,** which did not end. | No election; handovers end |

The hosts' steal changed throughout, and rises with a host's own load, so the last row cannot show whether handovers end at constant speeds.

## The operator's commands at 4,000 chains

30 hosts at 15,000 transfers/s, on `7a504e16`. The usual p99 was about 1.0 s, and the median steal 23%. The admitted chain's replicas did not exist, so later commands waited for them.

| Command | It took, s | The worst second's p99, s |
|---|---|---|
| `list-token` | 1.5 | 3.5. On other machines: 3.9, and 4.0 with [the SDK's smaller refresh](../protocol/registry-changes.md#at-4000-chains-a-proxy-on-each-host). |
| `admit-chain` | 7.3 | 3.2 |
| `status` | 1.6 | No change |
| `deploy status` | 19, and it reported 14 nodes down or behind | 1.8 |
| `rotate-key operator` | 45 | 7.2, and **27 missed deadlines** while every connection was made again |

## On one machine

32 AMD EPYC cores. [Performance](../../docs/performance.md) has the comparison with release 0.3.0, and the long run.

| Run | Build | Measured | Goal |
|---|---|---|---|
| `peak --chain-count 4000`, 20 s, **stopped before its checks** | `7899ca4a` | Ready in 38 s. p50 4.8 s and p99 **16.4 s**, with up to 685 runnable threads, and 30,700 of 32,768 process ids in use. | 1 s |
| `one-destination`, 12 s at 350,000/s | `68f62496` | p99 6.5 s; 64 µs a transfer | 1.2 million/s at 2 s |

[Small clients](../network/overload-bounds-in-time.md#at-full-size), [the cost of a transfer](../chain/transfer-cost-goals.md) and [that of an epoch](../replication/small-epoch-counts.md) have their own entries.
