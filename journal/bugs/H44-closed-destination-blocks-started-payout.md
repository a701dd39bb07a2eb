# H44: a closed destination blocked a started payout

**Found by** an independent tester, a model (`payouts/started_payout_blocked_by_closed_chain.py`). A payout that had executed its guards but no row paid nothing once one of its destinations was closed.

**Cause.** A closed destination stopped every payout without a paid row. But a started one has used its name, so its file can no longer be corrected.

**Fix.** It stops only a payout that has not started. Any other pays its rows to the other chains, and exits 4.

**Test.** `a_started_payout_without_a_paid_row_pays_the_destinations_that_are_open`, which failed without the fix.
