# S21: a member's incomplete requests fill a checker's memory

**Found by** an independent tester, a model. A member's three replicas each opened 16 connections, and sent all but the last byte of a 48 MiB witness on each. The checker grew by 2.3 GiB, although the documented bound is 64 MiB a chain.

**Cause.** The RPC server charged a request to its peer when the frame was complete. Until then only the connection's frame limit bounded it.

**Fix.** In every RPC service, a chain's replicas share a budget for their receive buffers: two of the largest requests, and at least 16 MiB. Beyond it, the server closes that chain's connection that has received nothing for longest.
It charges the buffer and not the frame, because one byte of a next frame keeps a large buffer alive. A deposed and a new sequencer both fit.

| Other option | Why not |
|---|---|
| Two connections for each replica | Still 288 MiB a chain |
| A deadline for a frame | It cuts off honest witnesses on slow links, which was [H1](H1-transfers-between-nodes.md), and the member can reconnect |
| Charge a frame at its header, and let others wait | A half-open connection then holds the budget, because a server sends no pings, and its replica's next witness waits for ever |

**Cost.** One lock for each read into a buffer above 64 KiB. **Tests.** `isolation/member_fills_checker_memory.py`, and `third_large_buffer_closes_the_connection_that_has_been_idle_for_longest`.
