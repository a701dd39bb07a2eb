# Probes on a symptom

## Problem

In release 0.3.0, every sequencer pinged a gateway and a relayer every 4 s, with 10 KiB each way, and the gateway connected back. With 1,500 chains on one
saturated machine of 32 cores, that ended in a storm: five minutes later every core was still busy, with 584,000 sockets and over 6,000 handovers. Reading the code gave five causes.

| Cause | Change |
|---|---|
| The periodic pings timed out at random, and each failure started the full test | A healthy sequencer sends nothing |
| A certificate counted as late if an epoch was in flight at one sample and the height had not changed since the previous one. That is true of every idle chain, now and then. | The same height must be awaited for 0.9 s, stretched by congestion up to 3 s |
| The full test probed four pools, on the leader twice and on both followers. A pool's first probe dialed up to 17 members at once. | Only the suspects are probed. A follower probes the rest only if it does better on those. A probe dials the required count, then 3 more, then 16 more on an uncongested host. |
| A probe's connections were closed only by a later probe, so a follower kept them for ever | They close after 10 s |
| Nothing bounded the sum over a host | The sequencers of one host take turns at probing, and an overloaded host at handing over |

## Options for the gateways' symptom

| Option | Verdict |
|---|---|
| The gateway sends a complaint to a follower | A new service, and a change to every caller |
| **The follower counts its redirects** | A caller that cannot reach the leader returns in each round of its search. Five redirects over 0.6 s without a gap tell the leader. A client can cause that, but it only starts a probe. |

**The cost of the change:** an idle sequencer that gateways cannot reach hands over only at the first call, which then waits for about 5 s. Three simulation tests required a handover in an
idle network. They now make one call, whose receipt must meet the deadline.

The aggregator's leader still probes every second. It cannot tell a lost caller from an idle one, and its three pings do not grow with the network. Before it hands over for the gateways, one peer must now pass three times
in a row, a second apart, while the leader keeps failing. Gateways that run in bursts more than 2 s apart, as in H10's test, cannot cause that. Two rounds that either peer could win only made it unlikely.

## A mistake

Counting redirects made `request_leader_ping` read the replica's role. The aggregator called it while it held that role's read lock, so with a change of role in between, a follower hung for good. The simulation has one thread and cannot
show that. The benchmark's `read_slowly` fault did.

## Open links hid lost relayers

The symptom for the relayers was a failed dial. Pushed delivery keeps each link open for up to 17 s without an answer, so a sequencer that lost
every relayer dialed none in that time. The benchmark's `sick-sequencers` showed it: that chain's p99 was 12.2 and 12.8 s for a fault of 12 s.
The simulation's test only required a handover within 35 s.

A sequencer now also suspects the relayers if none has sent anything for 0.9 s after a push, or after it has reported missing exits. The second
case covers a chain that only receives. A shorter keepalive was rejected, because every idle chain would pay for it.

With the cut on a chain that only receives, the slowest transfer took 5.2 s in two runs of a debug build, beside 6.5 s for release 0.3.0 at the same time.
It took 11.2 s in one run that shared 12 cores with about eight other clusters. Congestion lengthens the symptom and adds a round of probes.

## Not measured

The storm was not reproduced with the change: 1,500 chains need the whole machine.

## Independent test

A model that did not write this ran it on real processes, on a busy machine. In 60 planned handovers during which a replica was killed or paused, no call waited more than 5.6 s, and supply reconciled.
Forty spinners on four cores moved none of 24 leaders. An idle sequencer that gateways could not reach answered its first call within 4.7 s.

One host then lost every packet above 4,000 bytes in both directions, 20 s before the first call. Each figure is of one run:

| The host's loopback | Release | Receipt for 100 outputs | Credit of 100 exits on an idle chain |
|---|---|---|---|
| Loses them too | 0.3.0 | 0.1 s | 25 s |
| | Now | 5.2 s | 13 s |
| Works | 0.3.0, with only incoming packets lost | None in 30 s | None in 40 s |
| | Now | None in 30 s | 34 s |

With a working loopback, the host's own gateway answers the probe, so the sequencer stays although no other gateway reaches it. That is open.
