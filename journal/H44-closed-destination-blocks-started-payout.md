# H44: closed destination blocks started payout

**Found by** an independent tester, a model. **Open.** Its expected failures: `cli/started_payout_blocked_by_closed_chain.py`.

A started payout with no paid row pays nothing once one of its destinations is closed.

**Cause,** by reading. Not traced beyond the check of all destinations before the first row.
