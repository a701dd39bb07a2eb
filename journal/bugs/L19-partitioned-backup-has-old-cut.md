# A backup on the minority side of a partition had an old cut

**Found by** an independent tester, a model: `recovery/partitioned_backup_has_old_cut.py`.

**How it showed.** `deploy backup` exited 0 with a cut from before five transfers that had settled before it began.

**Cause.** One replica of any role sufficed, and the copy ended at the highest index among those that answered.

**Fix.** The command first reads the latest checkpoint from the aggregator's leader, linearizably, and fails with `NOT_READY` unless the cut reaches it. Each chain was already checked against the cut.

**Cost.** `deploy backup` needs the aggregator's leader. `backup` still copies a single replica without one, so no option was added.

**Why the checks missed it.** The simulation does not run `deploy backup`, and the tests on real processes left the aggregator its quorum.

**Test.** `a_backup_fails_if_it_reaches_only_one_aggregator_replica`.
