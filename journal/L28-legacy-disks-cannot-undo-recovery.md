# Original disks of 0.2.0 cannot undo a recovery

**Found by** an independent tester, a model, with `leads/two_original_disks_of_earlier_release.py` and `leads/undone_recovery_of_earlier_release.py`.

**Symptom.** A network of 0.2.0 was recovered with the next release, and original disks returned before `accept-loss`. They reported `diverged`, so the documented undo moved the certified epochs away.

**Cause.** To make an upgrade create a [history](L5-discarded-history-overwrites-peers.md), legacy disks counted as never having caught up. So two were no quorum, and a survivor did not remember that it was one.

**Attempt (3e2104b, undone).** They count as caught up, and only the quorum excludes them. [L22's rule](L22-undone-recovery-with-survivor.md) then applies, unless two disks have come from the legacy history, which is an upgrade.
Beside two returned legacy disks, the third replica renames its directory while its history is revocable, and the group continues their log.

**Rejected.** Letting the two run with id 0: a discarded legacy disk could then join them.

**Open.** The attempt caused [L29](L29-discarded-disk-undoes-upgrade.md), which is worse, and was undone. That entry says what a fix needs.

**Expected failures.** `known_issue_l28_original_legacy_disks_undo_a_recovery`, and both scripts.
