# What saturates on separate hosts

**Questions for separate machines.** One machine saturates as a whole before any single process does, so it cannot answer these.

1. At 1,000 chains and 150,000 transfers/s, which process or thread makes the busiest destination fall behind (H126)?
2. At 4,000 chains, which processes saturate, and on what?
3. Do the changes that followed from those answers end the backlog, and what limits these loads then, also with a zone cut off?
4. How far is the growth target on its 30 hosts, and the first target on 24?

## The profile

`f8a2e600` on 24 hosts and 4 load machines of 8 cores, in three zones 2 ms apart. Each is one run, with a profile of 3 s on every host. No check of a balance or an answer failed.

| | `zipf-network`, 30 s | `growth --rate 50000`, 45 s |
|---|---|---|
| Chains; transfers/s | 1,000; 150,000 | 4,000; 50,000, and 150,000 for 15 s |
| p50; p99 | 0.86; 16 s | 25 s; a third unfinished |
| Missed deadlines | 8 | 986 |
| Hosts that lost over 30% to steal | 7, of which four lost 57 to 63% | At least 3, and 8 at the end |
| The busiest process | 1.2 cores, a gateway | 1.4 cores, the aggregator |
| The busiest sequencer | 0.55 cores, 0.23 on its main thread | 0.3 cores, 0.1 on its main thread |
| `OVERLOADED` at sequencers; seen by clients | 1,743; 3.1 million | 73,679; 28 million |
| Connections opened | 101,000 | 513,000 |

**The guess was wrong: nothing was saturated.** The good hosts were 20 to 40% idle, and the system waited and refused.

- **Some hosts were far slower than assumed, also without load.** One showed 7% busy and 55% stolen while idle, and got about 1.5 of its 8 cores under load. Both late chains that were examined had been led there, and all eight
  missed deadlines began with the load.
- **Every limit that is a window collapsed when commits became slow,** and recovered slowly. The slowest 1% of the first run waited 17 s at sources that had already moved to a fast host.
- **Placement put the followers of chains 0, 1, 2, 4, 6 and 12 on the same two or three hosts,** which had no hub node and so the least load. Two of those were slow, so neither of the two busiest chains had a fast follower.
- **A slow gateway or relayer kept its callers,** because it answered every ping.
- The profile of a host is flat. Waking threads takes about 6% of it, and fresh pages as much.

## Changes

| Finding | Change | Rejected |
|---|---|---|
| Load starts on slow hosts | An idle leader also leaves a host that has been clearly slower for 12 s. A host sheds 50 groups a second instead of 20. | Electing on CPU delay: it would depose leaders for every pause |
| Followers concentrate | A chain with a weight above 1 places its followers by the hosts' busy chains alone | A lower cost for the aggregator, whose three hosts are 60 to 85% idle. That would free 7% of the machines, but every transfer waits twice for it. |
| Slow gateways | The Rust SDK probes a busy connection. If that is 15 ms slower than at its best, it compares the gateway with up to four others, and moves to a random one that is four times as fast. | Comparing on the connection in use: a client's own upload would delay the probe. A hint from the gateway: an untrusted word, and streams have no response to carry it. |

[Delivery](../network/delivery-at-scale.md), [certification](../protocol/checker-submits.md) and [admission](../network/overload-bounds-in-time.md) have their own entries. The TypeScript SDK does not leave a slow gateway.

## Afterwards

[That table](after-the-packed-stream.md) has the runs. They had other machines, of which fewer were slow, and all changes at once. So **no change's own gain was measured**, and the
idle leaders' moves and the SDK's were tested only in a model and on a mock.

- **The first comparison of gateways burdened them.** Each of 336 clients opened five TLS connections every 2 s for as long as its probes were slow. Handshakes took about a tenth of each gateway's CPU, and clients saw 234,000
  `UNAVAILABLE`. Clients of one process now share their measurements, and each comparison doubles the time until the next. The next run had 6,000.
- **Those failed connections exposed a bug.** The SDK held one operation outside its queue while it spaced its messages, and dropped it if the connection failed then. That operation waited for its timeout of 21 s.
- **After a zone was cut off, followers found their leaders silent over 2.1 s.** By the code, steal of 25% already lengthens a ping's timeout 3.5 times. One table of silent hosts would shorten that only if
  it ignored steal, and would then depose leaders for a pause of their host. It is not built.

Another model tested on real processes. With three hosts and 12 chains, the p99 was 123 ms without a fault and without a handover, and 202 ms with a gateway's host slowed. A payout of 60,000 rows through a delayed gateway was exact.
It did not test the idle leaders' moves.

## H127 was not reproduced

The failed test's faults ran 38 more times on `f8a2e600`, with four or five networks on three cores: 8 times as generated, and 30 times compressed into a third to a fiftieth of their time. No run missed a deadline.
In the compressed runs, the chain that no fault targets was certified again within 4.4 s of the last excused fault, except once after 7.7 s, when remounting the disk had also taken 13 s.

On such a slow machine the trace's first lie took up to 40 s, because it races the honest replicas for a height. The later faults wait for it, and then all start at once. That may explain the overlap, but not the 10 s.

## Further questions for separate machines

5. With AVX2 signatures and paged maps, what do the main threads of the two busiest sequencers do at the growth target's peak, and how much of that target passes?
6. Do handovers end in a long run on shared machines, and are there elections without a fault?
7. What is the highest rate of 300 chains on 24 hosts?
8. At 4,000 chains under load, which one machine cannot carry: how long do a killed sequencer and the operator's commands take?

9. What breaks at the whole growth target, with and without a lost zone? Is the busiest chains' wait cured by their placement, by their priority, or by neither?

[One table](after-the-parallel-apply.md) answers 5 and 8, and [the latest](where-the-time-goes.md) 6, 7 and 9.
