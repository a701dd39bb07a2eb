# An original disk could not undo a second restore

**Found by** an independent tester, a model, with `recovery/undo_after_second_restore.py`.

**Symptom.** A lagging survivor took part in a halted recovery. Step 4 was repeated, or the hosts crashed during their first start. The original disk with the only copy of certified epochs then returned and
reported `diverged`, so the documented undo moved it away.

**Cause.** [L22's rule](L22-undone-recovery-with-survivor.md) recognized only a disk of the last history in which the survivor had caught up, and that was now the first halted one.

**Fix.** A disk of any ancestor counts as returned, if it has entries that the survivor's history has not inherited, and no irrevocable entry has followed that ancestor. It then has every irrevocable entry of the group.
`decide_history` only stops in more cases, and the model's checks pass unchanged. The model has no renames.

**Rejected.** Keeping the earlier id in `previous_history_id`: the second history's base is an entry of the first, so the comparison of the bases would still fail.

**Cost.** A restored disk that has run in two revocable histories also counts as a survivor, so it too renames its directory when one original disk returns before `accept-loss`.

**Test.** `an_original_disk_undoes_a_survivors_second_revocable_history`.
