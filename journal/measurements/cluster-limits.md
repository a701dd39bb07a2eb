# Measuring on separate machines, and what limits the next 10x

[performance-0.1.md](performance-0.1.md#several-hosts) has the hardware and the final figures. Every figure here is one run.

## Splitting the load

| Option | Verdict |
|---|---|
| Rows in turn, or by source chain | Not built: a row's receipt and its credit would be seen on different clocks |
| By destination chain | Chosen. One clock times each row, and only two checks need a margin. The top destination's 16% bounds the balance. |

The margin was 4 to 18 ms, and grew with the run's length. A run of 7.2 million rows takes 2.4 minutes in all, of
which the check takes 22 s. One with 20 million wallets takes 5 minutes: 87 s to prepare, 50 s to start, 69 s to
read and audit. Each load machine reads the whole trace, and one machine checks. No more than 14.4 million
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

The first four runs kept no logs or samples.

| Run | Result |
|---|---|
| 30% share, defaults | 6 elections. Chain 0 certified almost nothing for 27 s. 578,000 of its exits were never delivered in time, and 121,000 rows had no receipt. |
| The same with 200 ms epochs and a host of its own for chain 0 | Timed out too, and was stopped before its check. Both times that host was one machine, with 15% steal time. |
| The same with chain 0 on another machine, and higher weights for chains 1 to 3 | Every row finished within 3 s of the trace's end, but a machine was lost during the audit. No figure. |
| 13% share, 200 ms epochs | Passed; p99 1,135 ms, the worst chain's 4.2 s |

The next three, of `164881a` at the 13% share, sampled each host's CPU and the busiest nodes' metrics every second.
Each row's latency was split at its source's certificate, with `transfers.csv` and `epochs.csv`.

| Run | p99 | Where the time went |
|---|---|---|
| Defaults: 24 gateways | 35.8 s | Chain 0 certified two full epochs a second. Its main thread ran for 19.6 s and waited 14.8 s for a core. Its sequencer refused calls as `NOT_SEQUENCER` for 4 s without an election, and some exits then arrived 37 s late. |
| The same again | 48.7 s; failed `deadline` and `completion` | **The stall again**: chain 0 went through six terms in 25 s, and certified almost nothing. Chain 4 took 45 ms from commit to certificate. |
| 8 gateways, and weights of 150 and 60 for chains 0 and 1 | 1,211 ms | The slowest rows were those of two relayers, whose hosts were the busiest |

### The stall

Six load machines with a stream to each of 24 gateways, which passes operations on every 10 ms, make up to 14,400 calls
a second to chain 0, of one or two operations each. Each call is a task on the thread that also runs Raft. After a burst
that thread was 85 to 97% busy, and the leader lost its term. The gateways then sent every waiting call again: one
replica answered up to 120,000 a second with `NOT_SEQUENCER`, and the next leader failed in the same way. One machine never
showed it, because it has 8 streams. The guesses from the first runs, a slow machine and the leader probe, were wrong.

### Changes

`5cc47cd` has a rare memory race (memory.md); no node exited and no check failed in its runs.

All but the last were measured **only together**, and with the parallel fill and apply (throughput.md). The third run
above, with a third of the calls and more room for chain 0, is the nearest to the gain of the first two rows and the fourth.

| Change | Reason |
|---|---|
| A gateway spaces and merges a client's calls to a chain (`653a799`) | A backlog makes the calls fewer and larger. A fixed window of calls was not built: replies come once an epoch, so it would add an epoch of latency. Calls of different clients are not merged, because one reply would wait for the slowest client's turn. |
| One gateway for every 16 cores, not every host (`559476a`) | The gateways took 9.7 cores as 24, and 6.7 as 8 |
| A sequencer passes calls in small groups, and verifies larger batches (`c4ad69f`, `3f881d6`) | Covers many clients with one call each. On an idle host, chain 0's main thread was 70% busy at 18,000 exits a second, largely with signatures. |
| The placement's costs (`559476a`) | Measured cores: an ordinary follower 0.007, its sequencer 0.028, and 0.04 more for every 600 operations a second; all relayers 4.4, where the model had 2.4 |
| The busiest destination gets every other catch-up look-up (`65e72d1`) | With 1,000 destinations behind, each advanced one epoch for each turn of all, and every look-up waited for the state's lock. **Not measured**: no later run lost a leader. A lying relayer can now take half of a source's look-ups. |
| No sequencers beside the aggregator (`f9416ff`) | With all of the above, p99 was 2,228 ms, and every chain was slow at both ends while most hosts were 40% idle. The leader's host had 15% steal time. With a host to itself, p99 was 946 ms, although that host had 24%. Three other hosts were exchanged too. The placement that does this by itself then had 814 ms at the 30% share, in a later build. |

## Highest rate

| Hosts | Up to `1f78866` | `5cc47cd` | The first to fall behind |
|---|---|---|---|
| 4 | 25,000/s | 70,000/s | All hosts' CPUs. Four zones, not three, now keep two of the hosts from holding a replica of every chain. |
| 8 | 95,000/s; no higher rate was tried | 130,000/s | A host with a gateway, a relayer and 19% steal time. Six load machines in place of three made 150,000/s worse. |
| 16 | 180,000/s; likewise | 220,000/s | The busiest destination's credits, whose sequencer's host was 75% idle. They came in pages of 11 epochs a second, at about the rate of new ones. |
| 32 | 240,000/s failed | 260,000/s | Chain 0, at seven full epochs or 83,000 exits a second, with 3.1 cores and 93 MB/s |

A guess that one credit stream cannot exceed 45,000 a second was wrong: on 32 hosts it carried 57,000. On 16 the gateways' hosts
were full. Which hop was slow there is not known.

## What limits the next 10x

1. **One chain's serial epochs.** One epoch is uncommitted at a time, and a full one takes about 140 ms. A 30% share of
   1 million a second is 3.6 times what a chain does here. That needs several epochs in flight, or a member that splits
   its wallets over several chains.
2. **The busiest destination.** All of its claims pass one relayer on one connection, at about 950 bytes a bundle, and
   a subscriber reads its credits one page at a time. It has carried 76,000 a second, at 480,000/s in all; 1 million would be twice that.
3. **Retries under overload.** At 330,000/s, 5.8 million attempts were refused, and each costs the bytes of a whole
   operation. The retries also gathered at one gateway, which held 230,000 items.
4. **Packets.** A host of the 1,000 chains sent and received 30,000 to 55,000 a second, with each of its two tunnel processes at about
   70% of a core. The interval controller watches only its own CPUs, so a slow host of a relayer or of the aggregator
   delays chains that do not react.
5. **The fixed cost of a chain.** A chain with a few transfers in each epoch takes 0.04 cores, so 1,000 take over half of the
   67 cores of that run.
6. **Disk.** 2.8 kB a transfer is 240 TB a day at 1 million a second, and nothing is pruned.

Not yet limits: the aggregator's leader (0.9 cores at 1,000 chains), a relayer's CPU (0.5 cores) and
connections (3,400 on a host). Every destination subscribes to every source, so delivery grows with the chain count squared.

## The systemd unit

It has **not run under systemd**: none of these machines starts one. `systemd-analyze verify` (252) accepts it, with the
executable's path changed. Its `host run` command ran every host above.
