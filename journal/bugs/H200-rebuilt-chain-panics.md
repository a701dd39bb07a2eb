# A chain that was rebuilt from exports panicked at every sequencer

**Found by** three independent testers, which were models, with `recovery/rebuild_from_export_panics.py` and two scripts like it.

**Symptom.** After `rebuild --export` from the genesis, each sequencer aborted within seconds, for good, if any epoch had a feature of protocol version 2.

**Cause.** `rebuild` wrote each epoch as the command of release 0.1.0, so the chain took it for history to migrate. Such an epoch is archived in rows, and the migration decoded it as a plain record.

**Fix.** `rebuild` writes `Command::ExportedEpoch`, which is stored in compact form as a replayed epoch is, and in parts if it is large. The migration unpacks each record first,
so a chain that an earlier executable has rebuilt heals at its upgrade. Writing the sequencer's rows would also have worked, but would have left the whole history staged in tables until a sequencer compacted it.

**Cost.** One more stored command.

**Tests.** `exported_epochs_with_every_feature_leave_nothing_to_migrate` and `epochs_in_rows_that_an_earlier_rebuild_has_archived_whole_are_migrated`.
