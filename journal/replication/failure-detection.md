# Detecting silent nodes

In 0.1.0 a silent leader was replaced after 1.35 to 1.8 s, and a caller left a silent node after 1.3 s. The Rust SDK left a
silent gateway after 1.75 s. A host that went silent with all of them delayed transfers by 3 s. The aim was 0.7 s, with fewer
idle messages than before.

## Leaders

| Option | Consequence |
|---|---|
| Heartbeats every 50 ms | Five times the idle cost of 0.1.0, in which heartbeats were half of all wake-ups |
| One detector for each pair of hosts | It misses a paused process, and a member's host would judge other members' leaders |
| **Followers ping on demand** | Under load, entries are the heartbeats. An idle group is checked when a caller arrives at a follower, so its heartbeats can be rare. |

Both followers must find the leader silent, so one bad link deposes nobody. The timeout is counted in three ticks, so a pause of the
whole machine costs one. It grows by twice the slowest recent response, which covers distant zones and lost packets.

The election is a handover that the followers make on the leader's behalf. It needs no pre-vote, and both choose the same successor.
The voter has to be told too. Without that, an election on slow disks took 0.9 s longer: the voter learned of the new term later, so
its sync overlapped less with the candidate's. Refusing the voter's pre-vote, the first attempted fix, added a whole sync.

## Callers

Closing a connection after 250 ms would resend every request at each false alarm, when the server is least able to take them. So a
call stays pending while a copy asks the other replicas, and a false alarm costs only redirects.

The Rust SDK first used `TCP_USER_TIMEOUT`, on the assumption that a gateway's kernel acknowledges however busy the process is. But that
timeout also ends a connection whose peer's receive window stays closed. In 30 s of overload on six hosts of 2 cores, the load machine's
kernel aborted 23 connections and 929,468 attempts failed, although the gateways reported no such error. It is removed.

A paused gateway process took 1.75 s in the Rust SDK, and any silent gateway 2.5 s in the TypeScript SDK. A shorter ping timeout would
drop the connections of a client on a slow uplink, and of all clients of an overloaded network. So both SDKs compare: they probe the
silent gateway, then others, and move only if another answers first. Each move lengthens the next timeout. The TypeScript test of two
silent gateways took 390 to 415 ms with the short timeout. On a loopback address both SDKs keep the long one, because a silent gateway there
is usually waiting for a CPU.

## Measurements

Simulated time, with the simulation's default delays. "Before" is one seed.

| Test | Before | After |
|---|---|---|
| A busy group has a new leader (`leadership.rs`, 12 seeds) | 1,490 ms | 328 to 350 ms |
| A withdrawal on an idle network whose sequencer is paused (`silent_nodes.rs`, 4 seeds) | 1,932 ms | 724 to 752 ms |
| The same, with the aggregator's leader paused | 1,568 ms | 576 to 668 ms |
| The same, with its checker paused | 1,424 ms | 236 to 256 ms |
| The same, with four of five checkers paused | Not measured | 376 ms |

A lost zone silences several nodes of each kind, and the first version waited for them in turn. A sequencer spent 300 ms on each
checker, so the last row took 1,144 ms. The SDK's submitter moved to the next silent gateway, and waited for the connect timeout.

The price: a leader that is cut off keeps its role for 1.5 s instead of 0.9 s, and an election that fails is repeated after up to 1.5 s
instead of 0.9 s.

## A leader that was replaced under a read flood

With 14 copies of the test in `read_floods.rs` at once on 32 cores, 6 failed because the leader had changed. The first guess, a thread
that waits for a CPU, was wrong. Sampling `/proc` showed the leader's main thread *running* for 600 to 840 ms without polling, once in
each run, and with 6 copies and little waiting all 6 lost their leader. Three backtraces were the same: `drop_in_place<StoreView>`.

A read had outlived a flush, so its view was the last owner of the flushed overlay of 200,000 balances, and freed it on Raft's
thread. The same drop can delete table files.

| Option | Consequence |
|---|---|
| The balance reader drops its view on a blocking thread | The next holder of a view or snapshot repeats the mistake |
| The flush keeps the overlay until no view has it | It misses the layers that a merge has copied |
| A thread of its own answers pings | A second runtime and TLS endpoint in each replica, and a leader whose main thread hangs stays |
| **`BlockingDrop` inside each shared `Arc`** | Whoever drops last, the destructor runs on a blocking thread. Nothing changes on such a thread. |

Afterwards 14 of 14 copies passed with no election, at a load average of 77. The test is unchanged.

## What repeated faults on separate hosts showed

Single faults had met most targets. One run with a fault every 17 s did not, because each fault slowed the detection of the next.

| Cause | Evidence | Change |
|---|---|---|
| A ping that waited for the end of a partition counted as a slow response, and raised that follower's timeout to 1.5 s | Rows finished 2 s after a fault. In the simulation, an election took 942 ms. | The wait for a connection is not timed |
| A slow response expired only at the next ping, which a busy group never sends | A fault 24 s after a partition was still slow | It is measured again when it expires. A caller's expires after 10 s. |
| The congestion factor integrated its error, so a steady CPU wait of 0.6 ms a wake-up made it 12 | In run 1 the usual p99, which the factor then also set, wandered between 180 and 710 ms | It is proportional to the wait |
| A subscriber writes nothing until its next HTTP/2 ping, so its kernel noticed a lost gateway 250 ms late | From the code | A busy connection that falls silent is probed after 100 ms |
| A quiet chain's entry was overdue after three average gaps | In run 3 the last followers reported 500 to 770 ms of silence | Two gaps |
| With 10% loss, a transfer met several retransmission timeouts of 50 ms and more | Twice the usual p99 when the host led the aggregator | 20 ms, without doubling |

## Runs on separate hosts

Twelve virtual machines of 8 cores in three zones ran 300 chains with default settings, and a thirteenth replayed `peak` at
15,000 transfers/s, as in [the procedure](../../docs/benchmark-hosts.md). Their hypervisors took 2 to 8% of their busy time. A fault came every
16 to 18 s and lasted 5 to 12 s. A stalled disk was `fsfreeze`, and a pause `SIGSTOP`. The placement puts no gateway and relayer on one host,
so that row cuts off two hosts at once.

Every run settled every automatic transfer without a violation. **Its direct reads of replicas all failed**, about 45 a second, because the
benchmark sent them without TLS until `6e5e325`. So those reads checked nothing.

| Run | Build | Load |
|---|---|---|
| 1 | `cd4a320` | 620 s |
| 2 | `c56e52b`: seal delays no longer follow the congestion factor | 230 s |
| 3 | The changes up to `99e7145`, before a rebase | 230 s |
| 4 | `6e8fb22` | 620 s |
| 5 | `ec51e8a`, before a rebase | 230 s |

Each figure is the p99, in ms, of the rows that were due in the 5 s after one fault's mark. A pause began up to 2.3 s after its mark.
The 5 s before had 133 to 184 ms in run 4, and 143 to 224 ms in run 5.

| Fault | Target | Run 1 | Run 2 | Run 3 | Run 4 | Run 5 |
|---|---|---|---|---|---|---|
| The aggregator leader's host is silent | 700 | 613, 930 | | | 501, 498, 482, 520, 572 | |
| The busiest sequencer's host is silent | 700 | 2,512 | 492 | 564 | 1,601, 1,845, 495 | 625, 532, 594 |
| A gateway's and a relayer's hosts are silent | 700 | 2,149, 1,559 | 948 | 781 | 1,788, 502, 600 | 566, 651, **728** |
| A zone is cut off both ways | 1,000 | 910, 2,043 | 1,071 | 1,161 | 1,923, 1,769, 634 | 718, 566, 813 |
| A zone is cut off one way | 1,000 | 3,118, 3,317 | 1,675, 2,583 | 1,017, 822 | 1,646, 1,785, 755 | **1,078**, 702, **1,593** |
| A host loses power | 500 | 1,910, 646, 508, 601, 1,041 | 1,824 | 594, 496 | 411, 487, 399 | |
| The busiest sequencer is paused: its chain's rows | 800 | 2,653, 1,593 | 966 | 585 | 579, 470, and 190 | |
| A disk drops to 20 operations/s | 700 | 267, 1,692, 439, 510 | 205, 169 | 381, 147 | 261, 159, 175 | |
| A disk stalls | 700 | 257, 564, 329, 460 | | | 329, 244, 205 | |
| 10% packet loss: 5.5 to 10.5 s after it starts, over the p99 before | 1.5 | 1.57, 1.49, 1.24, 1.12 | | 1.65, 0.74 | 1.01, 1.01, 1.11 | |
| A gateway is paused | | | 188 | 610 | 188, 478, 381 | |

- Run 4's figures near 1.8 s were a bug in the SDK's new detection: TLS accepts writes while its flush is blocked, and each counted as a sign
  of life. `ec51e8a` fixes it, and run 5 repeated only the rows that it affected.
- The third pause of run 4 shows no delay. The chain had probably just handed over, so it is no sample.
- Runs 1 and 3 lost packets at the aggregator's leader in some samples, and those are above 1.5. No sample of run 4 did, so **that case is not
  measured with the 20 ms timeout**, nor is that change's own gain.
- In run 5 the zones were 60 ms apart until just before the load, so its first choices of gateways and relayers may be atypical.
- The two slow one-way cuts were not traced. In the slower one the zone could send but not receive. A leader there keeps sending heartbeats
  until it has lacked a quorum for the election timeout, so its followers do not find it silent. That is the suspect.

### Ten minutes without a fault

| Condition | Build | Elections and handovers | p99 |
|---|---|---|---|
| 16, 8 and 4 spinning processes on each host of the three zones | `90ab7ec`, before a rebase | 0 | 736 ms |
| Zones 60 ms apart, with up to 10 ms of jitter | `6e8fb22` | 0 | 707 ms |
| 24,000 transfers/s of `highest-rate --scale 0.1`, on 6 hosts of 2 cores with 30 chains | `6e8fb22` | **4** | 2,258 ms |

The last row is smaller so that its history fits the disks. For 30 s those hosts had a p99 of 2,091 ms at 30,000 transfers/s, which was taken as
their highest rate. Over 10 minutes 80% of it still saturated them. **Two live leaders were replaced**, after 537 and 728 ms of silence, and the
other two terms were presumably their returns. Why they were silent is not known. A follower lengthens its timeout by its own wait for a CPU, not
by the leader's. About 80,000 attempts also failed there, probably because the SDK left a saturated gateway.

Removing `TCP_USER_TIMEOUT` was measured on those hosts, once, at 40,000 transfers/s for 30 s. The two builds also differ in other changes.

| | With it | Without |
|---|---|---|
| Failed attempts, of which about 1,500 are the direct reads | 929,468 | 1,496 |
| p99 | 20.8 s | 4.2 s |

## One-way cuts, traced

`0dea60a` with debug logs, 300 chains, 15,000 transfers/s and 6 million spam exits a minute, on 6 virtual machines of 8 cores. Each cut lasted 5 s, and took the aggregator's leader.
Times are in ms after the cut, to within 100 ms. The p99 includes the spamming chain's rows.

| The zone cannot | New chain leaders: median, last | Sequencing: median | p99 of the next 5 s |
|---|---|---|---|
| Receive | 488, 1,016 | 567 | **1,205** |
| Send | 391, about 550 | 663 | **1,037** |

- A leader that cannot receive still sends on each connection, and any message restarts its followers' detection. In the simulation, one entry 170 ms after the cut delays the election to 544 ms.
- In the second cut, most new sequencers started about 270 ms after their election. Inferred from the code: a follower's idle connection still leads to the aggregator's
  former leader, which is suspected only after a ping interval and a timeout.

Two changes were tried, and neither was kept then. The [later work](#one-way-cuts-fixed) builds on both.

| Change | Result |
|---|---|
| Only a pong or a second burst of entries ends a suspicion | In the simulation, three seeds had a leader after 339 to 357 ms. The fourth took 606 ms: the lazy follower's batch and the late entry are two bursts. |
| The first call on a connection that was unused for 1 s pings after a sixth of the interval | Not measured by itself |

With both, three cuts 20 s apart had 1,013 (cannot receive), 1,924 (cannot send) and 2,086 ms (cannot receive). Those hosts were slower, with a usual p99 of 320 instead of 180 ms, so the runs
show neither a gain nor a loss.

## Saturated small hosts, again

`0dea60a` ran `highest-rate --scale 0.1 --rate 24000` for 400 s on 6 hosts of 2 cores, of which three were fully busy. No node logged a silent leader. The run was ended during its audit, so its
answers are unchecked and it has no `election_count`. A sampler with a raised priority once lost 0.4 s on a host whose hypervisor took 0.75 s of CPU time meanwhile. Such a pause of a whole
machine could explain the two replaced leaders above, but that is not shown.

## One-way cuts, fixed

The simulation reproduces the miss without noise. `transfer_latency.rs` sends a transfer every 12 ms between 6 chains, and cuts off the zone that has every leader.
Each figure is the slowest transfer of a seed in ms, over 8 seeds. Without a cut it is 256 to 328.

| Build | The zone cannot receive | Cannot send | Neither |
|---|---|---|---|
| `39cdd3f` | 1,052 to 1,424 | 972 to 1,080 | 996 to 1,124 |
| Only a pong or a new commit is an answer | 992 to 1,096 | 988 to 1,108 | 988 to 1,116 |
| Only the next relayer after 80 instead of 300 ms | 940 to 1,164 | 820 to 856 | 804 to 880 |
| Both, and the early ping | 832 to 896 | 796 to 920 | 792 to 868 |

- **The answer.** A commit index that rises between two messages proves that the leader has received something after the first. A lazy follower's batch has only one rise,
  so it does not count, as it did when bursts were counted. Pongs alone would depose a busy leader whose pongs wait in a queue while it commits.
- **The relayer** was a third cause: a new sequencer first dialled the one in the lost zone. Between machines the distance probe already skips a silent host, so there this
  should help only with a paused relayer.
- **The early ping** on an idle connection has its own test, `silent_nodes.rs`. A paused sequencer cost 728 to 740 ms without it and 600 to 620 ms with it. A paused leader of the
  aggregator cost 648 to 680 and 512 to 588 ms.

Late entries no longer end a suspicion, so they can change a log while the successor is chosen. That exposed two races.

| Race | Cost | Fix | Then |
|---|---|---|---|
| Each follower compared its own earlier log id with the other's current one, and chose the other | A transfer of 1,908 ms | It reads its own at the decision | 856 ms |
| An entry reached only the voter, after the successor had begun its election | A leader after 3,223 ms | A voter that refuses a shorter log campaigns | 492 ms |

One remains, by reading: if an entry reaches both followers while their confirmations cross, each chooses itself, and the election timer resolves the split vote.

### Real processes

**The hosts shared one machine:** six network namespaces in three zones and the load, on 8 cores, with the data on tmpfs. A router's namespace dropped the packets. Each run was
`peak --scale 0.1 --seed 1`, with 30 chains and 1,500 transfers/s, and had the three faults for 5 s each. The builds alternated: `39cdd3f`, and the same with these changes and
[those to placement](../product/placement.md#handovers-and-joining-checkers). All passed every check. The usual p99 was 104 to 108 ms.

| p99 of the next 5 s, ms | Before | After |
|---|---|---|
| The zone of the aggregator's leader cannot receive | 668, 760, 696 | 495, 491, 495 |
| It cannot send | 465, 441, 449 | 467, 463, 436 |
| A host with a gateway and a relayer is silent | 290, 309, 275 | 353, 319, 282 |

Both builds meet the targets at this size, so **the misses of 300 chains were not reproduced on real processes**, and the last row shows no gain. Trial runs are left out. In most, the
hypervisor took over half of the CPU time, and the usual p99 was 300 to 570 ms.

The new build had no election beside 8 spinning processes and a compilation on the same cores: for 55 s at 1,500 transfers/s, and for 40 s at 24,000 with a p99 of 559 ms. The kernel
lacked `netem`, so zones 60 to 80 ms apart ran only in the simulation, in `leadership.rs`.
