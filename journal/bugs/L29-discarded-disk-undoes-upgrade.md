# One discarded disk of 0.2.0 replaced both sound replicas after an upgrade

**Found by** an independent tester, a model, with `upgrades/discarded_disk_undoes_upgrade.py`. It was a regression of 3e2104b, and was never released.

**Symptom.** A chain had sealed no epoch since a completed upgrade, and one replica had been rebuilt. A host then started on a disk that a recovery by 0.2.0 had discarded.
Both sound replicas renamed their data and copied the discarded log. With two discarded disks (`--two`), the one sound replica did.

**Cause.** The fix of [L28](L28-legacy-disks-cannot-undo-recovery.md) counted legacy disks as caught up, so an upgraded disk stored `previous_history_id = Some(0)`.
`has_returned_peer` took it for a recovery's survivor, and the rebuilt disk for a restored one. `has_two_legacy_peers` did not tell an upgrade from a restore either.
A replica that is undone renames its directory without comparing legacy entries.

**Fix.** L28's part of 3e2104b is undone. A legacy disk never counts as caught up, so it cannot undo a history.

**Rejected.** A condition on the reports. An upgraded, a rebuilt and a discarded disk report the same as L28's survivor, restored and original disk.
To tell them apart, the history itself must store whether a restored disk founded it. That changes the stored format and the probes, and was not tried, for lack of time to test it.

**Cost.** L28 is open again. Its group stops until the operator moves data away, whereas this bug replaced data without the operator.

**Test.** `no_discarded_legacy_disk_undoes_an_upgrade`, which failed without the fix.
