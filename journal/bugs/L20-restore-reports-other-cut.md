# `host restore` printed one cut and kept another

**Found by** an independent tester, a model: `recovery/host_restore_reports_other_cut.py`.

**How it showed.** A restore of the right backup after a wrong one exited 0 and printed the later cut. `accept-loss` then took the earlier one, and voided 20 credits.

**Cause.** Any log counted as a survivor, also the aggregator's, which determines the cut.

**Fix.** A restore writes the backup's hash to the file `backup-hash` in each data directory. It fails with `DATA_EXISTS` for an aggregator replica that has data and another hash, or none.
A chain's data is kept as before: it may be a survivor that an earlier recovery restored, and `accept-loss` checks that it holds the cut.

**Cost.** One new file. An aggregator replica that has caught up from a restored peer is refused too, and must be moved away.

**Why the checks missed it.** They repeated a restore only with the same backup.

**Test.** `a_restore_refuses_to_keep_an_aggregator_that_is_not_from_its_backup`.
