# H207: one row's error stopped a payout (also H144)

**Found by** a tester, which was a model.

**How it showed.** A row to a blocked wallet, or one above the outflow capacity, left the other rows unpaid in every run. The dry run did not see the blocked wallet.

**Cause.** Every error had the scope of the run.

**Fix.** `ErrorScope` assigns each error code to one operation, one token or the run, in an exhaustive match. A blocked sender stops the run. A dry run reads the states of local recipients.
A run skips a row inside a batch only if the record limits every run to one row in each operation, as a row above the capacity does at the start. With larger parts, another run's part could cover both the skipped row and the next, under another id, and pay that one twice.

**Cost.** A payout with a row above the capacity now starts, and sends one row in each withdrawal. On markers, or with larger parts, a refused withdrawal still stops the rest of its batch of 100.

**Test.** `a_row_above_the_capacity_fails_the_dry_run_and_stops_no_other_row`, which replaces a test that required such a run to pay nothing; `payouts/payout_stops_at_blocked_recipient.py`, `payouts/payout_large_row_blocks_others.py`.
