# Placing, supervising and rebalancing nodes on several hosts

Timings are single runs on a shared 32-core VM at a load average of 50 to 70, with release builds without LTO.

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

On 6 hosts on loopback addresses with 60 chains at 3,000 transfers/s, a planned stop took 98 to 180 ms, and a
host had caught up 1.2 to 1.3 s after its start. No transfer failed. Directly after restarting all six, the
hosts had 21, 15, 10, 10, 4 and 0 sequencers; 26 s later, 10 each. The latency of that run means nothing:
the machine was saturated by other programs, and the p50 was 773 ms.

## Logs

Nodes write to a pipe that the supervisor copies. Copying and truncating a file that the node has open would
lose lines and give no strict bound. The end of the pipe also tells the supervisor that the process has exited.

## Replacement

A replaced host keeps its ports, so its bundle is reissued in place and renamed last. The bundles are the only
record of the placement; there is no second file that could disagree with them.

Before nodes saved the records that they learn, the end-to-end test failed as expected: after the surviving
hosts restarted with their old bundles, no chain could reach the replaced aggregator replica.
