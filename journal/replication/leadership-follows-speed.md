# Leadership follows speed

## Problem

On 24 virtual machines, most of each run's slowest 1% belonged to sequencers on hosts that had lost 39 to 59% of their CPU to other guests. Most had a follower on a host that was a third idle, and nothing moved. When a zone was
cut off, the slowest host won elections, and three chains missed their deadline. A run without a fault had 41 changes of leader in 40 s.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who decides | The controller | It is optional, sees only the nodes' own CPU time, and needs 8 s |
| | **The leader, from its followers' reports** | 14 bytes in each append and reply. It works for members and the aggregator too. |
| What is compared | The commit latency | A follower has none to compare with, and a shared cause looks like the leader's |
| | **An estimate of an epoch's time on each host** | 8 ms plus eight waits for a CPU, divided by the share that is not stolen, plus a sync. The constants are guesses from the steps of an epoch, and are not fitted. |
| Herding | A random delay for each group | Hundreds of groups still act on the same stale report |
| | **Turns in the host's [shared page](host-load.md)** | A move fills the receiver's turn in proportion to its share of the spare cores. The successor also repeats the comparison with its current measure, so replicas on one host never move. |
| Who succeeds a dead leader | The followers compare their hosts then | A round trip in every failover, and they may disagree |
| | **The leader names the slow follower beforehand** | If the two have heard different names, the order of the indexes decides |

## What keeps it stable

`leadership/policy/tests.rs` runs 60 groups on a model of six hosts, with reports that are a second old. `tests/group/slow_hosts.rs` runs real replicas in the simulation.

| Harm | Guard | Result in the model |
|---|---|---|
| Equally overloaded hosts | A move needs half the time, and a return under 1.5 times | No move in 10 minutes, at 1% to 750% of the cores |
| Speeds that alternate | 2 to 3 s of observation, and a minute between moves, growing to four | None for phases of up to 2 s, and otherwise at most one a minute for each group |
| A host that is slow only under its own leaders | Each move doubles the time until the return | It sheds some, and the moves end within 10 minutes |
| A group that overloads any host | It takes its share of the wait along | It stays |
| A replica that lies | Both sides keep the interval, and a follower limits the offers that it accepts | Only its own group moves. Its offers fill at most an eighth of a host's turns. |

In the model, all ten leaders leave a slow host within 10 s. In the simulation a leader leaves within 6 s, and one that has won with the longer log within 3 s.

No rule of voting has changed: a move is openraft's leadership transfer, and the naming only chooses who campaigns first. So the model check is unchanged.

## On real processes

Four hosts of one core each ran 16 chains at 100 transfers/s, with a debug build. Eight processes began to spin on one host after 5 s. Compilers shared the cores and the hypervisor took 40 to 60% of them, so only the counts mean
anything. Every check passed.

| Run | Delay of that host; of the others | Its leaders: before, 9 s later, 30 s later | Changes of leader |
|---|---|---|---|
| No spinners, and all hosts saturated | 4.5 to 6.7 ms; 3.4 to 6.9 ms | 5, 5, 5 | 0 |
| Spinners | 7.3 ms; 1.6 to 1.8 ms | 5, 3, 1 | 5 |
| Spinners, another seed | 5.2 ms; 1.6 to 2.4 ms | Not recorded | 5 |

They left more slowly than in the model. The likely cause is that the other hosts, with their steal, were only just twice as fast.

## On a quiet machine

`88c5e264` ran each scenario once with `--hosts 6` on 16 cores, two runs at a time on 32. From 5 s on, one host kept a quarter of a resource. Every check passed. The goal is 1.3 times the control.

| The slow host | The median second's p99 from 15 s on, ms | Over the control | The whole run's p99, ms | Handovers |
|---|---|---|---|---|
| None | 220 | | 315 | 0 |
| The busiest sequencer's, CPU | 246 | 1.12 | 992 | 21 |
| The same, a CPU quota | 243 | 1.10 | 1,726 | 21 |
| The same, disk | 215 | 0.98 | 275 | 28 |
| The aggregator leader's | 237 | 1.08 | 714 | 20 |
| A gateway's | 252 | 1.15 | 529 | 20 |
| A relayer's | 230 | 1.05 | 776 | 21 |

A host leads about 20 groups, so each moved once. The control cannot be compared with release 0.3.0's 170 ms, which came from another machine. `zone-partition` had 2.1 s for the 5 s after the cut.

## Elections without a fault

A follower's ping timeout grew with its own wait for a CPU, but not with its leader's, so a healthy follower deposed a starved leader after 250 ms. It now takes the larger of both hosts' factors, and counts steal above 15%. The
cap is still the election timeout, so a pause of over 1.6 s starts an election whatever its cause. **The cost:** a leader that dies silently on a host that was slow is replaced up to 1.35 s later.

## H2: the handover that re-elected its leader

`replication/lost_appends_keep_leader.py` drops the leader's large packets. With release 0.3.0 it failed in three of four runs. The guess was a gateway that kept calling the old leader. The logs showed otherwise:

1. The leader handed over for its missing dependencies, and the successor waited in vain for the last entry.
2. The old leader had the longest log, and won the next election.
3. It could not commit its first entry, so it never took the leader's role, in which alone it watched for faults. Its heartbeats kept both followers waiting.

A successor that lacks only uncommitted entries now campaigns without them after 0.5 s, and a winner watches its appends from its election on. The watches also run side by side, so a probe no longer delays that of the appends. Four of four runs then
passed, with a longest gap of 3.4 to 4.3 s, on a debug build and a busy machine.

## What is not built

| Part | State |
|---|---|
| One table of peer health in place of the detectors | The table in `transport/src/endpoint/peer_health.rs` only feeds a sequencer's symptoms. The follower's detector, each connection's pings and the checkers' hedges remain, so a silent host is still found once for each group. They carry the tested limits of 400 to 800 ms, and each judges its own connection, which a link that loses large packets needs. |
| Paced catch-up, an order of restarts, and a bound on the replay time | See [restarting every replica at once](mass-restart.md) |

## An idle move used up the minute

In a run of 4,000 chains, both of the busiest sequencers left their own hosts while the network was still idle, for one whose idle measure was better. Under load that host lost half of its CPU, and they stayed for the
24 s that remained of their minute, while two other hosts of each group were 80% idle. Steal on an idle virtual machine is mostly the delay of its wake-ups, and predicts little. So an idle move now delays only the next idle move.
