# Measuring on separate machines, and what limits the next 10x

docs/performance.md has the hardware and the final figures. Every figure here is one run.

## Splitting the load

| Option | Verdict |
|---|---|
| Rows in turn, or by source chain | Not built: a row's receipt and its credit would be seen on different clocks |
| By destination chain | Chosen. One clock times each row, and only two checks need a margin. The top destination's 16% bounds the balance. |

The margin was 4 to 18 ms, and grew with the run's length. A run of 7.2 million rows takes 2.4 minutes in all, of
which the check takes 22 s. One with 20 million wallets takes 5 minutes: 87 s to prepare, 50 s to start, 69 s to
read and audit. Each load machine reads the whole trace, and one machine checks. No more than 7.2 million
rows were tried.

## What failed, and the fixes

| Symptom | Cause | Fix | Gain |
|---|---|---|---|
| A zone is cut off: p99 5.9 s (99 chains, 6 hosts) | The SDK waited 3 s for its gateway and 3 s more for each silent one. Sequencers tried checkers and relayers in turn. | A 1.75 s keepalive, a probe of all gateways, and connection attempts 300 ms apart | 2.8 and 3.3 s for two zones. The parts were not measured alone. |
| Still about 3.3 s | Guess: an idle connection into the zone adds a ping timeout to the election | Reconnect after 15 s without a call | Not measured alone. 300 chains then had 4.6 s on 6 hosts and 2.7 s on 12. |
| `recovery` failed with zones 60 ms apart | The check demanded one log index of a log that grows every 20 ms | Each replica must reach what any had just before | The check was wrong |
| p99 683 ms with spam, all from the first 2 s | The load generator indexed 2 million wallets at the first spam exit | Index them before | 325 ms |

## Wrong guesses about the busiest chain

At 280,000/s on 30 chains, chain 0 fell behind while its host was 60% busy. `top -H` showed its main thread at
99.9%, but that line was the whole process's. Two changes followed from the misreading:

| Change | p99 | Verdict |
|---|---|---|
| None | 11.5 s | |
| Larger glibc caches and thresholds | 11.3 s | Twice the memory for nothing |
| Four runtime threads for a heavy chain | 10.4 s | Dropped. It would also allow interleavings that the simulation never runs. |

The epochs told the truth: each was full, 11,800 operations in 4 MiB, and took 120 to 300 ms. Overlapping the next
draft with replication came later (throughput.md). With it, on other machines, chain 0 still certified only 4.9
epochs or 58,000 exits a second.

## 1,000 chains

| Run | Result |
|---|---|
| 30% share, defaults | 6 elections. Chain 0 certified almost nothing for 27 s. 578,000 of its exits were never delivered in time, and 121,000 rows had no receipt. |
| The same with 200 ms epochs and a host of its own for chain 0 | Timed out too, and was stopped before its check. Both times that host was one machine, with 15% steal time. |
| The same with chain 0 on another machine, and higher weights for chains 1 to 3 | Every row finished within 3 s of the trace's end, but a machine was lost during the audit. No figure. |
| 13% share, 200 ms epochs | Passed; p99 1,135 ms |

The cause of the 27 s stall was not found: the logs were gone. The undelivered exits fit the way a source catches
up, one look-up for each destination and epoch, which has since become cheaper (`329ff10`) but has not run here.

## What limits the next 10x

1. **One chain's serial epochs.** One epoch is uncommitted at a time, and applying it is one thread's work. A 30%
   share of 1 million a second is five times what a chain does. That needs several epochs in flight and a parallel
   apply, or a member that splits its wallets over several chains.
2. **The bytes of that chain's host.** In the second run above it sent 3.4 GB in about a minute, as a gateway's
   host too. Every receipt carries its own Merkle path; one proof for a batch would shrink that.
3. **Retries under overload.** That chain refused 8 to 13 million requests in each failed run, and each refusal
   costs the bytes of a whole operation. The gateway should hold them back.
4. **Packets.** 125 replicas at 100 ms epochs sent 87,000 packets a second from one host, with its tunnel processes
   at about 80% of a core each. The interval controller watches only the CPUs, so it does not react to a full network.
5. **The fixed cost of a chain.** 300 chains take about 15 cores before any load. At a cold start on 4 hosts, the first 3 to
   5 s settle little.
6. **Disk.** 2.8 kB a transfer is 240 TB a day at 1 million a second, and nothing is pruned.

Not yet limits: the aggregator's leader (0.7 cores at 1,000 chains with 200 ms epochs; [its limit](aggregator.md#the-highest-rate)), a relayer (0.5 cores) and
connections (2,900 on a host). Every destination subscribes to every source, so delivery grows with the chain count squared.
