# A truncated log made its replica diverged

**Found by** an independent tester, a model, with `storage/truncated_log_diverges.py`. A follower whose segment was cut to 4 KiB stayed `diverged` beside two intact peers.

**Cause.** An empty replica's first batch records the default history, and a later one the history that it joins. Cut between the two, the log gave that default to
tables which had been flushed in the other.

**Fix.** If the log has no entry after the tables, the `history` file wins, provided that its history starts before the tables' last entry, and no earlier than the log's.
The disk then counts towards no quorum until it has caught up.

**Without both the log and that file** (`--deleted-files`), nothing told the tables from those of release 0.2.0, and the replica stopped. Each flush now stores the history in
the tables too, and a start uses that copy if it has no other and no entry follows the tables. Tables that were last flushed before the upgrade have none.

A first version read the copy in a blocking job of its own. That shifted the simulations' schedules, and three tests failed that depend on theirs:
`a_rebuild_under_load_applies_every_command_once`, `a_power_loss_at_any_disk_operation_up_to_the_deletion_loses_nothing` and
`a_source_that_fills_its_destinations_disk_stops_only_its_own_claims`. By reading, the first needs the scan to precede the next flush, and the second a follower that gets no snapshot.
The read is now part of the job that opens the store.

**Tests.** `a_replica_whose_log_is_truncated_before_it_joined_its_history_catches_up` and `a_replica_that_keeps_only_its_tables_catches_up`, which failed without its fix.
