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

The spacing is that of the [former coalescer](../chain/batching-policy.md), but by chain. Counting every batch in flight would let one client's slow calls add 100 ms for all, so only those after the latest answered batch count.

## Deadlines

A call's timeout is serialized as the time that is left when its frame is encoded, so a batch that waits for an election carries what remains. It is checked when a request arrives, when its batch leaves,
when the chain decodes it, and before each job of up to 1,000 operations enters the sequencer's queue. A job that expires fails the later ones of its call, as any retriable error does ([A11](../bugs/A11-batch-reordered.md), [H30](../bugs/H30-large-batch-at-fixed-cadence.md)).
Merged requests get the later deadline. That is allowed, because a deadline only saves work: its error leaves the outcome unknown.

## Retries

The SDKs' backoff ended at 250 ms, and refused clients sent 70,000 requests a second. A plain cap of 4 s would slow every failover, so only `OVERLOADED` doubles that far. Other errors stay at 250 ms or a tenth of the call's age.
The retry budget delays a call instead of failing it, because a failed payment call only makes its caller retry. It gains two retries for each success: with one, the rate could not grow again after an outage.

## Clients on their own runtime

Tokio polls ready tasks in order, so a connection to a chain, or a leader's ping, waited behind every client's task. Finished replies then sat unread, and leaders handed over because gateways answered late.
A gateway now serves its public port on a second runtime. Batches, connections to chains and pings stay on the node's, and the kernel shares the CPU between the two.

| 400 connections flood a gateway with JSON batches, two runs | One runtime | Two |
|---|---|---|
| Median response time of `/healthz`, which the node's runtime serves | 337 and 431 ms | 6 and 8 ms |
| Its maximum | 3.9 and 2.1 s | 59 and 57 ms |
| Without the flood, gateway CPU for a waiting transfer at 600/s, three runs | 425 to 450 µs | 469 to 478 µs |

The cost is about 0.6 more wake-ups a transfer at that low rate, for the hand-offs between the runtimes.

## Measurements

These and the figures above are from development builds (`opt-level = 1`) on a machine that compilers saturated, with both variants running at once on two cores each. So only their ratios mean anything.
The load was one JSON `Submit` for each transfer, 800 a second for 6 s, from up to 900 connections to one gateway and one chain.

| CPU for a transfer, µs | Gateway | Six replicas | HTTP requests |
|---|---|---|---|
| Release 0.3.0, no wait | 338, 365, 421 | 383, 385, 440 | 1 |
| Shared batches, no wait | 306, 321 | 365, 377 | 1 |
| Release 0.3.0, polling | 506, 663, 679 | 588, 671, 675 | 2.0 to 2.2 |
| Shared batches, polling | 550, 621 | 677, 683 | 2.1 to 2.3 |
| Shared batches, waiting `Submit` | 454, 477 | 467, 473 | 1 |
| The same with `encoded_only` | 396, 400 | 469, 479 | 1 |

**A wrong guess:** I expected the batches alone to cut much of a gateway's cost. At this rate they gain about a tenth, and nothing that shows for polling clients, because the HTTP request is most of the cost.
Waiting gains a fifth at the gateway and 30% at the chains against polling, and `encoded_only` another 14% at the gateway.

**What stands in the way.** The profile of a unary call is flat, in the release build of 0.3.0 as in this one: allocation is 11%, copies 4 to 7%, the kernel about 20%, and no other function reaches 2%.
A call's futures at the gateway are 2 to 3 KiB each, so there is no large one left to shrink. Halving the cost needs a path for `Submit` that bypasses the RPC library's per-request boxes, header maps and message copies,
and one thread for each connection, so that memory is freed where it was allocated. Neither is built. At the chain, boxing the nine largest rare calls shrinks every call's future, which was 8.7 KiB; that gain was not timed.

## The cost of a unary call

60 chains and the gateways on 6 cores of a quiet machine, and 4,000 clients that each send one waiting `Submit` for a transfer. One second in ten has twice the rate. A model made one run of 12 s each,
without the final audits. The clients had 2 other cores in the first four rows, and 4 in the others.

| Offered | Variant | p50; p99, ms | CPU for a transfer, µs: gateways; chains |
|---|---|---|---|
| 6,000/s | `f8a2e600` | 367; 1,333 | 320; 580 |
| | Clients ping every 5 s instead of 250 ms | 314; 1,292 | 260; 580 |
| | No request gate | 1,961; 3,385 | 310; 670 |
| | Rare pings, no gate and one runtime | 719; 1,848 | 260; 610 |
| | [The host's interval](../chain/batching-on-host-load.md#one-interval-for-the-host) | 240; 743 | 320; 400 |
| | **And batches spaced by it** | 244; **720** | 310; 420 |
| | And two single-threaded runtimes for clients, without the task that watches a response | 231; 744 | 280; 430 |
| 12,000/s | The host's interval | 1,185; 6,551 | 300; 230 |
| | **And batches spaced by it** | 743; **1,793** | 240; 215 |
| | And those two runtimes | 893; 5,425 | 240; 230 |
| 16,000/s | Three such variants | p99 of 12 to 20 s | |

**The goal of 25,000/s at a p99 of 1 s is missed:** the rate at that p99 lies between 6,000 and 12,000/s, and the 6 cores are full at about 14,000/s. The goal leaves 240 µs for all nodes together, which the gateways alone take.
JSON was run only on a machine with 31% stolen, where 7,000/s overloaded it.

- **The floor** is one read and one write of a socket. The kernel's quarter of the gateway's profile is already about 60 µs, with the pings and the messages to chains.
- At 500 calls a second, `strace` counted about 13 system calls for one: 4.8 `writev`, 3.9 `futex`, 2 `recvfrom`, 1.7 `epoll_wait` and 0.9 `write`. That includes pings and the benchmark's other calls, and tracing slowed the gateways.
- The profile is flat: the kernel 26%, Tokio 13%, the allocator 12%, HTTP/2 10%, the gateway's own code 8% and copies 5%. Allocations were not counted. The largest function of the gateway's own was admission's ordered maps, with 3% in all, and those are hash maps now.
- **Wrong guesses.** I blamed the gate's yields and the second runtime. Removing them saved nothing and lengthened the tail. A thread for each connection saved a tenth at 6,000/s and nothing at 12,000/s, where its pings timed out, so it was [dropped](../../experiments/epoch-interval).
- The SDKs' pings cost a sixth, since a waiting call keeps its connection pinging.
