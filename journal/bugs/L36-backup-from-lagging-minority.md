# L36: a backup took a chain from one lagging replica, and exited 0

**Found by** an independent tester, a model, with `recovery/backup_from_lagging_minority.py`.

**Symptom.** A paused chain committed a withdrawal and a policy while one follower was cut off. Only that follower answered `deploy backup`. After a recovery from it, both were gone.

**Cause.** [L19](L19-partitioned-backup-has-old-cut.md) for chains: the copy ended at the highest applied index of the replicas that answered, and the cut shows only certified epochs.

**Fix.** The end needs two replicas that answer as a leader or follower. It is the applied index of the leader of their highest term, or without one their longest log. After three queries without such a majority,
the chain is in `failed_chains`, and the command exits 8. Its file stays and can be restored, because that replica may be the last one.

**Cost.** A backup is incomplete while a chain has no majority. It then takes up to 8 s longer.

**Test.** `a_backup_is_incomplete_if_it_reaches_only_one_replica_of_a_chain`, which gets exit code 0 without the fix.
