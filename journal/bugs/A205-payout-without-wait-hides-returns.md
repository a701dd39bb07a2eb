# A205: a payout with `--no-wait` exited with 0 although rows were returned

**Found by** a tester, which was a model.

**Cause.** Only the waiting path counted returned rows.

**Fix.** Since commit 8a118d00, `PayoutRun::pay` counts them too.

**Cost.** None.

**Test.** `payouts/payout_without_wait_hides_returns.py`.
