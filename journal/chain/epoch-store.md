# The epoch store

## Problem

In release 0.1.0 a read held the state's lock, mostly on Raft's thread, and was charged by its request, not by its work. With 32
connections that read a wallet of 250,000 tokens, a chain had 7 elections in 22 s. A read of a damaged table stopped the replica.

## Snapshots

The unflushed writes are a B-tree that the machine changes in place, so a reader could not keep it.

| Option | Result |
|---|---|
| Read only the last flush | Up to 10 s stale |
| Publish a snapshot after each epoch | Some snapshot is always held, so every epoch pays for copies, with or without readers. Not built. |
| A persistent B-tree | The same cost for each write under a snapshot, and a new dependency on the hottest path. Not built. |
| **Layers, captured on demand** | Chosen. Without a reader there is one B-tree, as before. While a view exists, writes go to a new layer, and the layers merge when it is dropped. |

The Merkle maps keep their newest nodes outside the store. A read copies those that lie above its keys, without IO. Writing
them to the store first was the first idea, but it lets a reader add work to every flush.

A hand-off to a thread costs two wake-ups, so each lane takes a batch of up to 1 ms of reads for one snapshot and one hand-off.
A semaphore with a hand-off for each read would have limited a client to one read for each scheduling delay.

With 32 loops on a wallet of 200,001 tokens, 20 withdrawals took 33 to 71 ms each and the term did not change (one run of the
end-to-end test, unoptimized build, load average 70).

## Calls that wait

The transport stops reading a peer's connection when that peer's running calls fill its budget, and a gateway is one peer for all of
its clients. In the simulation, 70,000 long polls of one client delayed another's claim by 10.1 s. The chain now refuses a
client's calls before the transport's budget is full, and the claim takes under 1 s.

That does not stop a flood of 1 MiB claims, because refused bytes have already crossed the shared connection. So the gateway
charges a proof by its size, which lets 16 of them be in flight, not 240.
