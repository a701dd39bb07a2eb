# S13: stalled chain blocks other statuses

**Found by** an independent tester, a model. **Open.** Its expected failures: `hub/stalled_chain_blocks_other_statuses.py`.

About 125 statuses of large withdrawals that wait for one stalled chain make other such statuses `OVERLOADED`.

**Cause,** by reading. Since the fix of S12, all statuses with several outputs share one admission key. That fix stays, because S12 let one client exhaust a gateway's memory.
