# Placing, supervising and rebalancing nodes on several hosts

Timings are single runs on a shared 32-core VM at a load average of 40 to 70, with release builds without LTO.

## Placement

Greedy, heaviest chain first: every sequencer, then every follower. The costs (a sequencer is three followers;
the gateways together 0.7 and each other hub role 0.2 of a follower for each chain) are rough: the hub's come
from the CPU split in throughput.md, and the factor three is a guess. With a first guess of 0.6 for each
pool, the 10 relayers of a 24-host network pushed the replica counts apart, from 100 to 150 a host.

A follower's host is chosen by its total load plus the weight that it already follows for the sequencer's
host. The second term spreads a dead host's sequencers: of 40, no survivor gets more than 6 on 24 hosts.

Replica indexes are assigned last, so that chain N's preferred sequencer is index N mod 3 and its second choice
is the next index. One setting then describes the whole order, and it agrees with the initialization and with
the follower that campaigns first after a leader's process ends.

## Returning leadership

| Option | Verdict |
|---|---|
| An operator command or a central balancer | Not built: it needs the operator's key online, and does nothing when a host returns at night |
| Shorter election timeouts for the preferred replica | Not built: nothing moves back without another failure |
| The leader polls the better replicas and hands over | Chosen. A group whose preferred replica leads does no work at all. |

The leader asks for the *applied* index. Raft's matched index would hand over to a replica that has the log but
is still replaying it, and the chain would stall until it had.

The first version polled the better replicas one after the other. With the first choice dead, each poll waited
1.8 s for it, and the second choice had not taken over after 60 s. A simulated test found that.

Six hosts on loopback addresses ran 60 chains at 3,000 transfers/s for 70 s, with every check of the benchmark.
No transfer failed and no deadline was missed.

| Step | Result | Sequencers of each host |
|---|---|---|
| Rolling restart | A stop took 1.05 s (0.1 to 0.2 s before gateways drained), and catching up 1.2 to 1.4 s | 21, 15, 10, 10, 4, 0 |
| 25 s later | | 10 each |
| SIGKILL to one host | | 12, 0, 13, 12, 10, 13 |
| Its replacement at a new address | Caught up in 1.7 s | 10 each at the end |

The p99 was 1.21 s during the rolling restart, and 1.17 s over the whole run. That says little about a real
cluster: other programs saturated the machine, so the nodes had stretched their intervals.

Generating 1,000 chains on 32 hosts took 2.6 s without allocations. With 20 million in a CSV file it took 12 s and
1.3 GB; 28 s with batches of 16,384 rows instead of 131,072.

## Logs

Nodes write to a pipe that the supervisor copies. Copying and truncating a file that the node has open would
lose lines and give no strict bound. The end of the pipe also tells the supervisor that the process has exited.

## Replacement

A replaced host keeps its ports, so its bundle is reissued in place and renamed last. The bundles are the only
record of the placement; there is no second file that could disagree with them.

Before nodes saved the records that they learn, the end-to-end test failed as expected: after the surviving
hosts restarted with their old bundles, no chain could reach the replaced aggregator replica.
