# S21: a member's incomplete requests fill a checker's memory

**Open.** Found by an independent tester, a model. A member's three replicas each opened 16 connections, and sent all but the last byte of a 48 MiB witness on each. The checker grew by 2.3 GiB, although the documented bound is 64 MiB a chain.

**Cause.** The RPC server charges a request to its peer when the frame is complete. Until then only the connection's frame limit bounds it.

**Options.** None was implemented: the bug was found too late to test a change of the transport on slow links.

| Option | Why it is not enough, or not safe without those tests |
|---|---|
| Two connections for each replica | Still 288 MiB a chain |
| A deadline for a frame | It cuts off honest witnesses on slow links, which was [H1](H1-transfers-between-nodes.md), and the member can reconnect |
| Charge a frame at its header, and let others wait | A half-open connection then holds the budget, because a server sends no pings, and its replica's next witness waits for ever |
| Charge incomplete frames to the chain, and close its oldest such connection at the limit | The likely fix. It needs a budget that a chain's replicas share, and two sequencers must not close each other's transfers in turn. |

**Expected failure.** `isolation/member_fills_checker_memory.py`, with 4 connections for each replica. The checker grows by about 575 MiB, and by 49 MiB in the control.
