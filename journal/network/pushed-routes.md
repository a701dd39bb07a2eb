# Pushed routes, and what opened connections

## Problem

On 24 hosts, 4,000 chains opened 513,000 connections in 70 s, and gateways could not reach chains. With 1,000 chains, replicas sent 275,747 redirects in 36 s. The network needs about 40 connections for each chain, once.
These causes were found by reading, and each has a change:

| Cause | Change |
|---|---|
| A gateway waited 25 ms for a handshake, and then dialed both followers too. So did a ping that was 100 ms late. Under load that is every chain at every gateway. | The wait grows with congestion. Dials of replicas that no hint or redirect names share one budget for all chains. |
| A sequencer that was silent for 1 s lost its connections. Each gateway then made a handshake, and sent all waiting calls again. | 4 s. The search of the other replicas already passes a dead one. |
| A call after 15 s without one closed all three connections first, and an unused client was dropped after 15 to 30 s. Most of 4,000 chains are that quiet at one gateway. | 60 s, for each connection by itself. So those of an old search close too, as do a sequencer's connections to the aggregator. |
| After an election, each gateway found the new sequencer through the old one or by trying | It is announced |
| Each connection to a host name started a thread for its look-up | A host's addresses are kept for 5 s, for all its ports |

## The announcement

[An earlier entry](../measurements/thousands-of-chains.md#routes) rejected announcements, because they would cost a handshake for each gateway and election. A new sequencer already dials three gateways for delivery's notices, so that connection is the announcement, and
those gateways pass it on in batches. The budget is what makes it necessary: without announcements, a gateway would need 13 s to find the 1,300 sequencers of a lost zone.

| Option | Verdict |
|---|---|
| Order announcements by Raft term | No. A wrong hint costs one redirect, and a member can misdirect only its own chain. |
| A restarted gateway fetches the table | No. It starts at each chain's preferred replica, whose redirect is free of the budget. |
| Keep a connection while the peer's kernel acknowledges its bytes | Not built. It tells a slow process from a dead link better than any timeout, but a proxy acknowledges too. |

## Measurements

The benchmark with 4,000 chains on 24 hosts opened 166,000 connections in 53 s, against 513,000 in 70 s before, and settled every transfer. That is one run each, and the builds differ in other ways too, so no single change has a figure.
Most of the rest are first uses: 12 gateways to 4,000 sequencers, and the followers of late ones.
