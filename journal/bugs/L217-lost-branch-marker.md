# L217: a lost branch marker made a recovery take the previous recovery's cut

**Found by** an independent tester, a model, in the fix of L206. The script is `system-tests/recovery/lost_marker_hides_branch.py`.

**Symptom.** The store lost a branch's marker, and every disk was lost before the archiver wrote it again. `assemble-backup` exited with 0 and reported no loss, but dropped every transfer since the first recovery.

**Cause.** Markers were the only record of the branches, so the reader opened the parent.

**Fix.** The reader also lists the whole archive. It fails if a `history-ID/` has log objects and no marker, unless that is an ancestor of a branch with log objects of its own.
Without the marker's key it cannot tell a recovery from a rehearsal, so the error names both remedies: the marker to create, or the directory to delete.

**Cost.** One more listing for each command that reads the archive, which includes earlier branches. Deleting only a rehearsal's marker no longer suffices.

**Tests.** That script, `a_lost_marker_hides_no_newer_branch` in `crates/archiver/src/branch.rs`, and the listing in `chain_operator/store_contract.rs`.
