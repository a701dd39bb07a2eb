# `host restore` kept an aggregator that had run on since its restore

**Found by** an independent tester, a model, with `recovery/host_restore_keeps_advanced_aggregator.py`.

**Symptom.** In a second recovery from one backup, `host restore` printed cut 5, and `accept-loss` accepted cut 56.

**Cause.** The [record of a directory's backup](L20-restore-reports-other-cut.md) stayed valid after the replica had made checkpoints.

**Fix.** The command reads that replica's history, and refuses it if it has caught up in an irrevocable one and its last signing key is not in its registry. Step 3 of a recovery adds such a key.

**What failed.** Without the condition on the key, it also refused the [late restore of a chain](H23-accepted-backup-refused.md) on that host after `accept-loss`. There the printed cut is right.

A first version also kept a replica that had lost its log, and with it that record (`recovery/host_restore_keeps_aggregator_without_log.py`, by another tester). A replica that has neither caught up nor
the marker of a restore now counts as advanced.

**Cost.** A late restore while a key waits for an ordinary rotation restores the chains, but exits with `DATA_EXISTS`.

**Not covered.** A replica that still runs, and a key that is added only after `host restore`. Both skip a documented step. The recovery then returns to the later cut, which `accept-loss` prints.

**Test.** The end of `a_restore_refuses_to_keep_an_aggregator_that_is_not_from_its_backup`. Its last assertion fails without the rule for a lost log.

**Open.** `known_issue_a34_a_restore_refuses_a_running_aggregator_that_has_advanced` is the expected failure. A running replica has locked its log. Refusing each one that has a next key was rejected,
because it would fail the documented repetition of step 4 on a host that has started. Asking the replica needs a new call, which was not built. Without the key, the disk equals that of a valid late restore.
