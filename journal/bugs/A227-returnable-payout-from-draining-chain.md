# A227: a returnable payout from a draining chain paid half

**Found by** a tester, which was a model.

**How it showed.** The dry run passed, and the run took the name and paid only the local rows.

**Cause.** The clients' checks mirrored two of the three rules of `check_open_destinations`.

**Fix.** Both SDKs refuse a returnable output from a draining source before they sign, once the latest registry confirms it.

**Cost.** None.

**Test.** `payouts/payout_from_draining_chain.py`.
