# A replica without its tables discarded its log

**Found by** independent testers, models, with `storage/deleted_tables_discard_log.py` and `storage/aggregator_signs_rolled_back_log.py`.
That `host restore` deletes such a directory (R1) was found by reading.

**Symptom.** Two replicas started without `tables` while the third lagged. A chain lost acknowledged credits, and the aggregator signed two
checkpoints with one number.

**Cause.** A store without tables opened as a new one, which removed its archive. Recovery then dropped every log entry that did not connect to that
empty state. `has_log_entries` used the same path, so `host restore` took the directory for empty.

**Fix.** Recovery returns the newest chain of entries separately if a gap precedes it. The replica keeps that chain as its log, and starts as
`rebuilding`. One rule thus covers missing, emptied and outdated tables, a missing `state`, and a lost segment in the middle of the log. A store
without a flush asks the log before it removes any file. `has_log_entries` reads the log before it opens the store.

**What failed.** Waiting for a peer with the entry before the chain can stop a group for good: an uncommitted chain keeps the peers' gates from
electing anyone. So if both peers have a state and a log, and answer that they lack that entry, the replica drops the chain. The first version of this
never acted, because the server turned each refusal into text. Its test showed that.

**Cost.** A gap in a log now costs a copy of the state. A replica that has never flushed reads its log twice at a start. Where a gap's entries are
on no replica and a peer is empty or rebuilding too, the group waits instead of rolling back.

**Still open.** A peer on an old copy of its disk also answers that it lacks the entry. Both copies of that entry are then lost.

**Why the checks missed it.** The simulation inverted bytes or deleted the whole directory. The repair tests deleted the tables only under a running
replica, whose scan noticed. The gate's model has no state beside the log. The simulation now also starts replicas without tables.

**Tests.** In `replication/tests/group/repairs.rs`: `two_replicas_with_deleted_or_outdated_tables_keep_their_logs`,
`a_directory_without_tables_counts_as_having_entries_and_keeps_its_archive` and `entries_after_a_gap_that_no_replica_can_fill_do_not_stop_the_group`.
