# A repeated restore is refused after crashes

**Found by** an independent tester, a model, with `leads/repeated_restore_after_restarts.py`.

**Symptom.** Hosts crash during their first start after `host restore`. Repeating that command before `accept-loss` then failed with `DATA_EXISTS` in 3 of 56 rounds, and in none of 14 without
the crashes. It changes nothing.

**Cause.** Not traced. The tester suspects the use of `previous_history_id` in `backup/replay.rs`.

**Open.** No fix was tried. The script depends on timing, so it has no row in `cases.tsv`.
