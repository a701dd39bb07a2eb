# One stream of batches from a gateway to a chain

**Problem.** The gateway merged only one client's operations, so 4,000 small clients sent 4,000 separate calls, and reads and claims never shared one. Each call had its own frame, task, timers and leader search,
and at a few hundred calls a second on each connection also its own system call and wake-up. No deadline travelled with a call, so after a stall a chain executed requests whose clients had long left.

## Options

| Option | Verdict |
|---|---|
| One call with a list of clients' requests and one reply | Rejected: a reply would wait for the slowest client's turn in the fair queues |
| A duplex channel with its own protocol | Rejected: it would repeat the leader search, the hedging and the pings of `GroupClient` |
| One call with partial responses | Chosen. The transport gained one frame kind, and failover is that of any call. |

A batch holds each call's client, remaining time and encoded request. The chain runs them side by side in one task, charges each to its own client, and sends the replies that are ready together.
After a failover the whole batch is sent again, including calls that have a reply. That is safe, because every call is idempotent and the gateway keeps the first reply.

Operations and claims, reads, and waits have separate batches, because they take different times. One client's operations in a batch still become one job with one multiproof.

The spacing is that of the [former coalescer](batching-policy.md), but by chain. Counting every batch in flight would let one client's slow calls add 100 ms for all, so only those after the latest answered batch count.

## Deadlines

A call's timeout is serialized as the time that is left when its frame is encoded, so a batch that waits for an election carries what remains. It is checked when a request arrives, when its batch leaves,
when the chain decodes it, and before each job of up to 1,000 operations enters the sequencer's queue. A job that expires fails the later ones of its call, as any retriable error does ([A11](A11-batch-reordered.md), [H30](H30-large-batch-at-fixed-cadence.md)).
Merged requests get the later deadline. That is allowed, because a deadline only saves work: its error leaves the outcome unknown.

## Retries

The SDKs' backoff ended at 250 ms, and refused clients sent 70,000 requests a second. A plain cap of 4 s would slow every failover, so only `OVERLOADED` doubles that far. Other errors stay at 250 ms or a tenth of the call's age.
The retry budget delays a call instead of failing it, because a failed payment call only makes its caller retry. It gains two retries for each success: with one, the rate could not grow again after an outage.
