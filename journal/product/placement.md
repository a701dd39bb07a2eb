# Placement that changes

## Problem

In 0.1.0 a deployment's hosts were fixed at generation, and a dead host's groups ran on two replicas until a person replaced it.

## Who signs a replacement's record

A replacement needs a record with a higher incarnation, and the operator's key should stay offline.

| Option | Cost | Verdict |
|---|---|---|
| A controller key in the registry | A new registry change, which every SDK and the Python checker must verify, and 0.1.0's clients cannot decode | Not built |
| A controller key in a node record | Four places in the nodes verify records, and so does each SDK for a gateway's TLS certificate. Two controllers can issue two records with one incarnation, which do not fence each other. | Not built |
| The operator signs two standby records for each node in advance | Twice as many reserved ports, and a node survives two rebuilds between two runs of `deploy apply` | Chosen |

With standbys no verifier changes, the controller can sign nothing that a node accepts, and each incarnation has exactly one record,
however many controllers run. `last_incarnations` makes the operator's own replacements skip the reserved numbers. The controller
still holds every bundle's keys, as any server of bundles must, and uses the operator's TLS credential to ask nodes for their status.

## Where a fetched bundle lives

A second copy under the data directory would keep the bundle read-only. But `add-key` and hand edits reach hosts by `rsync` too, and
nothing says which copy is newer. So the supervisor updates the one bundle in place, and leaves alone the nodes that the controller
has never mentioned.

The server reads only files under `operator/published/`, which are replaced atomically. Serving `hosts/` directly would have exposed a
node with its new credential and its old record.

## Stale controllers

A counter alone fails: an older copy publishes when it starts, reaches the hosts' number, and passes it with its next change. So a
version also has a random tag, the deployment keeps all of its tags, and it serves no host that reports one that it lacks. Two such hosts stop it.

## Moves

Raft's membership never changes, so there is no learner. A move reuses the backup stream: the new host copies the running replica
with that replica's credential, and starts on the copy like a restored replica. The switch is published twice, first without the new
process, so that the old one hands over on SIGTERM instead of being fenced while it leads.

The planner moves each node at most once, which keeps the moves of a group free of cycles. It compares a host with the average of the
two zones involved. With the average of all hosts, a zone that gains a second host would stop at three quarters on the first.

It counts the hub's nodes as sequencers. Without that, growing from 6 to 12 hosts lowered the highest modelled load only from 532 to 357,
because a host kept its share of sequencers beside a gateway and a relayer.

The first drain under test failed for lack of ports: the target already reserved some for the same nodes' standbys. A move now frees them.

## What the simulation found

The simulation runs the real `apply_topology`, `run_controller` and `BundleSync` on five shared hosts. `NodeRunner` is the only part with a
second implementation: it stops processes, copies a replica and deletes data. Nodes start through the server's `start_role`.

| Bug | Found by | Fix |
|---|---|---|
| A controller whose own partition healed between its two checks found every host dead and every peer ready. It rebuilt all three replicas of every group on empty disks. | Reading; without the fix, the directed test rebuilds 17 nodes | A peer on a dead host does not count as ready, nor does a node that answers again count as dead |
| Two copies of the deployment, each unable to reach another host, rebuilt two replicas of one group | The model's `ConcurrentRebuilds`; without the fix, the directed test starts both | A replacement starts only after both peers' hosts have installed its layout. Any two such pairs share a host, which follows only one copy. |
| A restored controller gave a version of its own to a host that returned late. That host then stopped the real controller. | The directed test of a late return | No bundle is served until most hosts have polled, or for 12 s |
| A failed `apply_topology` kept the port in its process | 5 of the first 120 seeds | It closes the server |

Stateless nodes are not withheld, so two diverged copies can each start one. The higher incarnation wins.

The model check gained these bounds. Each is safe, and each weakening has a counterexample.

| Disk faults | Terms | Restarts | States | Weakenings |
|---|---|---|---|---|
| A move onto any committed prefix | 2 | 0 | 47,112 | No gate; no fence |
| A replacement, with supervisors | 1 | 1 | 199,963 | No fence |
| Two standbys of one replica, at any time | 1 | 0 | 13,335 | Equal incarnations |
| Rebuilds of two replicas | 1 | 0 | 11,048 | The second does not wait for the first |

`larger_bounds_of_placement_are_safe`, which is ignored by default, passed with two entries for a move (418,833 states), and two terms for
the last two rows (1,062,223 and 992,940).

## On separate hosts

All runs used AMD EPYC virtual machines in three zones, joined by tunnels, and one more for the load. Each was made once. Bundles were
copied with `tar` and supervisors started without systemd. The rest followed `docs/deployment.md` and `docs/placement.md`.

### Why growing had a p99 of 633 ms

That figure was from 30 chains on loopback, with no run to compare with. At 300 chains and 15,000 transfers/s on hosts of 8 cores:

| Run | Build | p99 of 1 or 2 s windows | Finding |
|---|---|---|---|
| 1 | `037935e5`'s change on `cd4a320` | 560 to 890 ms in the 20 s before the command, 320 to 800 ms during it | The moves were not the cause. This build lengthened its batches whenever nodes waited for a CPU, which `d1edaa32` removed. |
| 2 | `508fcffe`'s change on `ab1ed60d`, on a deployment that 0.1.0 generated | 340 to 1,260 ms before, 160 to 2,200 ms during, 170 ms after | Other guests took 3.5 of the 8 cores of a host with a gateway and a relayer. The command took 438 s. |
| 3 | `62597095`'s change on `cf9702f5` | Below | |

**Run 2 failed its check**, with 39 `WRONG_CHAIN` answers to probes of single replicas. A moved replica's API port had gone to another
chain's replica. Such ports are now used last. Its drain, removal, resize and change of a setting succeeded, but after the load had ended.

Batches grew from 16 moves to 48, with 16 for each host. Growing then took 194 s.

**A wrong guess.** Run 2 had 437 to 485 ms for 6 s at its end, which I put down to 900 nodes verifying 510 records at once, as the
message of `62597095` still says. `deploy apply` now spreads that over 10 s, but run 3 has the same spike just before it, while six
checkers join the registry. It recurs whenever a checker is removed. The gradual publication has no measured gain.

### Run 3

One `busiest-chain-change` of 660 s, with the controller on a machine of its own and `--dead-host-seconds 10`. The operator's key was
removed before the rebuilds. All 9,899,462 rows passed every check: none was rejected or unfinished. The p99 was 236 ms, the worst chain's
351 ms and the maximum 1,131 ms. The first 165 s, which hold most of the growth, had a p99 of 299 ms.

| Step | Took | p99 of its 3 s windows: median, worst | Windows above 300 ms |
|---|---|---|---|
| 6 hosts, before | | 192, 267 ms | 0 of 7 |
| Growing to 12 hosts: 510 nodes | 194 s | 175, 892 ms | 7 of 65 |
| Draining a host (85 nodes), and removing it | 80 s and 17 s | 144, 395 ms | 1 of 33 |
| Chain 299 becomes the busiest | No move | 142, 161 ms | 0 of 15 |
| 2 more relayers, 3 fewer checkers | 21 s | 141, 640 ms | 1 of 7 |
| A setting of all 900 replicas | 68 s | 186, 404 ms | 3 of 23 |
| The controller is killed, and started twice on its directory and on a copy | | 152, 190 ms | 0 of 4 |
| All processes of a host are stopped with SIGSTOP | | 635 ms in that window | 1 of 2 |
| Its 84 nodes are rebuilt | 69 s from the stop | 154, 198 ms | 0 of 22 |
| A second host is killed for 30 s, and the first resumes meanwhile | 44 nodes rebuilt | 180, 234 ms | 0 of 12 |
| The controller loses all packets for 23 s | No rebuild | 150, 184 ms | 0 of 8 |
| The controller is restored from before the rebuilds | Stopped after 1.6 s | 141, 144 ms | 0 of 2 |

Four of the growth's seven windows fall in its first 45 s, while the busiest chains were copied and handed over, on hosts that used 4.4
to 5.5 of their 8 cores. Neither copy nor handover was profiled. The other three, and those of the drain and the resize, coincide with
changes of the checkers in the registry. Three calls got `CHAIN_STOPPED` during the run; their time is unknown. The [review](../testing/review-placement.md#fixed) found a likely cause.

At the end every host had as many credentials and data directories as nodes. The drained host and the one that returned had none.

### Run 4: a deployment of 0.1.0, and hosted members

One `peak --scale 0.1 --seed 1 --duration-s 300`: 30 chains and 1,500 transfers/s on hosts of 2 cores, with no delay between the zones.
The build was `9a4c2b99` with `6e5e325e`'s change. Release 0.1.0's `prepare` wrote the bundles of three hosts, without a `controller_address`,
and only the new executable ran them. The first `deploy apply` enrolled those hosts, whose bundles were copied once more, and added three.

Then two members were admitted. Chain 30 never ran on its own addresses. Chain 31 ran under supervisors of its own on three of the hosts,
and created a token. One `deploy apply` hosted both, and a transfer each way between them settled under the load. The benchmark's checker
refuses a history with a chain beyond the trace's, so transfers between chains 30 and 0 were made after it had exited. They settled too,
and the wallet's balances on all three chains were exact.

All 449,193 rows passed every check: none was rejected or unfinished. The p99 was 432 ms, and the maximum 1,802 ms. **Growing and admitting missed 300 ms.**

| Step | Took | p99 | Worst 3 s window | Busy cores of a host |
|---|---|---|---|---|
| 3 hosts, before | | 373 ms | 441 ms | 1.3 to 1.6 |
| Growing to 6 hosts: 57 replicas and 3 new checkers | 42 s | **1,083 ms** | 1,574 ms | 1.3 to 1.4 on the first three |
| 6 hosts | | 190 ms | 222 ms | 0.8 to 1.3 |
| Two admissions, `member init`, a token and its listing | 6 s | **464 ms** | 488 ms | 0.8 to 1.5 |
| Hosting the members' 6 replicas | 26 s | 156 ms | 188 ms | 0.8 to 1.2 |
| The last 178 s | | 158 ms | 232 ms | 0.9 to 1.2 |

The three hosts were above 300 ms before any change. The growth's worst window was in its first batch of moves, during a second of twice
the rate. Its second worst, 1,061 ms, came while the checkers joined the registry. At each admission and at the listing, 21 to 30 of the 30 source
chains had rows above 300 ms, with a p99 of 410 to 600 ms for half a second. So the spike of run 3 seems to follow any change of the registry, not only one of the
checkers. Its [cause](../protocol/registry-changes.md) was found later.

The member's three processes kept running after the move, and refused reads with `NOT_SEQUENCER`. Five minutes later, one of them still
answered `/readyz` with `ready`, as a follower at height 4 of a chain at height 127. That is [fixed](health.md#replaced-nodes).

### The highest rate

300 chains do not fit six hosts of 4 cores: run 2's build **collapsed at 20,000 transfers/s**, with a p99 of 12 s from the first second,
every core busy and 458 changes of leader. As the rate rose to 60,000, 1.46 of 4.0 million rows did not finish. So this comparison uses
`highest-rate --scale 0.3`, which has 90 chains, on hosts of 4 cores, with run 3's build. The trace is thinned to rise by 10,000
transfers/s every 10 s. The 12 hosts are a new network of 6 that `deploy apply` grew before the load. Both runs passed every check.

| Transfers/s | 20,000 | 30,000 | 40,000 | 50,000 | 60,000 | 70,000 | 80,000 | 90,000 |
|---|---|---|---|---|---|---|---|---|
| 6 hosts: the worst p99 of one second, ms | 1,008 | **1,364** | 3,186 | 5,560 | 5,193 | 7,669 | | |
| 12 hosts | | | 556 | 666 | 1,575 | **1,869** | 2,309 | 4,374 |

The highest step within 2 s rose from 30,000 to 70,000. With these steps the factor is between 1.75 and 2.7. Steps of 10 s do not show that a
rate can be sustained.

### A chain that becomes the busiest

In run 3 the new busy chain's host used at most 3.7 of its 8 cores, so the controller had nothing to do. To overload a host, 90 chains ran
`busiest-chain-change` at 40,000 transfers/s for 120 s on the 12 hosts of 4 cores. The run passed every check.

- The controller decided 8.3 s after the change, to move the busy sequencer and four of its neighbours. Their host went from 3.2 busy cores to 2.5.
- It moved 20 sequencers in all, in four rounds, and none twice. There were 20 changes of leader.
- **The p99 does not show a gain.** It was about 200 ms until 12 s before the change, and then 220 to 920 ms. From about then, other guests
  took 1 to 2 cores of another host, which this build [could not see](load-balancing.md#what-is-measured). There was no run without the controller.

## Handovers and joining checkers

These runs used [hosts that shared one machine](../replication/failure-detection.md#real-processes), with 30 chains, 1,500 transfers/s and the data on tmpfs. Each grew from 3 to 6 hosts, and then drained
a host with a gateway. The slow transfers had two sources.

| Source | Cause | Change | Its own gain in the simulation: the slowest transfer |
|---|---|---|---|
| Checkers that join | Three changes of the registry followed each other at once, and fetches are 250 ms apart | `deploy apply` waits 1 s after each | 252 to 179 ms, one seed |
| A batch's handovers | Callers searched for the next leader every 70 ms | Every 20 ms at first | 158 to 231 ms without it and 127 to 185 ms with it, over 9 drains. Both had the two changes below. |

| p99 of the 3 s windows, ms, in alternating runs | `39cdd3f` | After |
|---|---|---|
| Growing: median | 151, 152, 162 | 147, 122, 140 |
| Growing: worst | 221, 210, 201 | 217, 179, 193 |
| Draining: median | 125, 111, 111 | 111, 110, 110 |
| Draining: worst | 301, 179, 166 | 170, 161, 151 |

The hypervisor took 4 cores in the window of 301 ms, and 1.3 during the growth of 217 ms. All runs passed every check. Growing takes 3 s longer.

Two more changes were tried and not kept.

| Change | Simulation with round trips of 12 ms | With 2 ms: the slowest transfer of 9 drains, against 155 to 213 ms |
|---|---|---|
| Before a planned stop, the successor applies its log and connects to the aggregator | The gap between two sequencers fell from 172 to 80 ms, but the slowest transfers hardly changed | 158 to 270 ms |
| Calls follow a probe after the duration of its handshake, instead of 100 ms | No consistent gain | 159 to 217 ms |

One real run with both had worst windows of 218 and 141 ms, and one without had 212 and 136 ms.

**The 892 ms of 300 chains and the 2.9 s on loopback were not reproduced with spare cores.** While the hypervisor left these hosts about 3 of their 8 cores, the worst windows of a growth were
0.7 to 1.6 s with `39cdd3f`, and 1.9 s in the one run of a trial build. A handover then took up to 550 ms, and a batch had a dozen at once. So those misses are probably a shortage of CPU time.
Spreading a batch's stops and starts was not tried. The syncs of a real disk, and rebuilds, were not measured.
