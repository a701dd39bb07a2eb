# H98: a repeated restore was refused after crashes

**Found by** an independent tester, a model, with `recovery/repeated_restore_after_restarts.py`.

**Symptom.** Hosts crash during their first start after `host restore`. Repeating that command before `accept-loss` then failed with `DATA_EXISTS` in 3 of 56 rounds, and in none of 14 without
the crashes. It changed nothing.

**Cause.** If only one aggregator replica has caught up at the crash, the group creates a second history. The [check of A34](A34-restore-keeps-advanced-aggregator.md) took any replica with an earlier history for one that had made checkpoints.

**Fix.** The restore saves the backup's last log index in `backup-log-index`. A replica is kept if its history shows that the last branch with an irrevocable entry ends there. Otherwise the earlier check decides.

**Cost.** One small file in each restored aggregator replica.

**Tests.** `recovery/repeated_restore_in_second_history.py` creates the second history without a race, and fails without the fix. `a_history_is_revocable_only_after_its_last_irrevocable_branch` has the rule.
The tester's script passed its 14 rounds, and both scripts of A34 still get their refusal.
