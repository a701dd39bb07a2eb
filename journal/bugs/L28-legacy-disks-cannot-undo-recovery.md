# Original disks of 0.2.0 cannot undo a recovery

**Found by** an independent tester, a model, with `upgrades/two_original_disks_of_earlier_release.py` and `upgrades/undone_recovery_of_earlier_release.py`.

**Symptom.** A network of 0.2.0 was recovered with the next release, and original disks returned before `accept-loss`. They reported `diverged`, so the documented undo moved the certified epochs away.

**Cause.** To make an upgrade create a [history](L5-discarded-history-overwrites-peers.md), legacy disks counted as never having caught up. So two were no quorum, and a survivor did not remember that it was one.

**Attempt (3e2104b, undone).** They count as caught up, and only the quorum excludes them. [L22's rule](L22-undone-recovery-with-survivor.md) then applies, unless two disks have come from the legacy history, which is an upgrade.
Beside two returned legacy disks, the third replica renames its directory while its history is revocable, and the group continues their log.

**Rejected.** Letting the two run with id 0: a discarded legacy disk could then join them.

The attempt caused [L29](L29-discarded-disk-undoes-upgrade.md), which is worse, and was undone.

A flag in the history for "a restored disk founded it" was rejected too. After such a recovery, an original disk still reports the same as one that an earlier recovery by 0.2.0 discarded,
so L29 would return for each chain that is idle after `accept-loss`.

**Fix.** The disks cannot prove which history is right, so the group does not choose. A legacy replica reports `undecided` instead of `diverged` while a legacy log has entries that a revocable
history lacks. That status names the replicas to move away for an undo, and no legacy directory is renamed meanwhile. The documented undo therefore keeps the originals.
`decide_history` and the gate are unchanged, so the model is too.

**Cost.** The undo needs one more manual step than with disks of this release. A discarded disk beside an idle upgraded group also reports `undecided`, until that group's first epoch.

**Tests.** `legacy_disks_may_be_original_until_a_recovery_is_irrevocable` replaces the expected failure, which demanded an automatic undo. Both scripts now carry out the documented undo,
including what `undecided` says, and require the certified balance.
