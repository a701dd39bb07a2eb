# An outdated controller deleted running replicas

**Found by** an independent tester, a model, with `deployment/stale_controller_after_bundle_copy.py`.

**Symptom.** After the current bundles had been copied to the hosts again, a controller on an older copy of `deployment` deleted the data of
four of six replicas, including all of one chain.

**Cause.** A host's only record of its layout version was in its bundle, and the deployment's copy of that file always had version 0. An order to
delete data named no incarnation.

**Fix.** Each of these suffices for the script.

1. The deployment's bundle carries its published version, so a new copy does not reset it.
2. A replica saves its record beside its data when it passes its gate. A supervisor refuses a layout whose record of that replica is absent, earlier,
   or another of the same incarnation. It checks again after the removed nodes have stopped. Data without a saved record is renamed, not deleted.
   A move's copy gets its source's record, so that a repeated copy leaves nothing behind.

**Rejected.** An incarnation in `removed_nodes` would change a stored type, and would not protect the records and keys that a layout overwrites.

**Cost.** One more synced file for each host and layout, and for each replica and incarnation. Data that only an earlier release has run on stays as
`NODE.retained-*` until the operator deletes it. So does that of a replica with another `data_directory` than `data`.

**What failed.** With a bundle that 0.2.0 wrote, an outdated layout still stopped nodes without data (`upgrades/stale_controller_after_upgrade.py`, from a
second tester, a model). A supervisor at version 0 now also refuses a layout that lacks a record of its bundle, which
`a_layout_with_an_earlier_record_than_the_bundles_is_refused` tests.

**Still open.** Such a bundle does not keep an outdated layout from undoing a change of settings alone.

**Why the checks missed it.** No check copied a bundle again and then started an older controller. The simulated supervisors now run the new
comparison, but that sequence is only in the end-to-end test.

**Tests.** `an_older_controller_changes_nothing_after_the_bundles_are_copied_again` (end to end) covers both parts separately, and
`data_without_a_saved_record_is_renamed_instead_of_deleted` the rename.
