# H92 and H93: two kinds of damage that stopped one replica

**Found by** an independent tester, a model, among 1,685 random damages. `storage/flipped_history_record_diverges.py` shows both.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| H92 | A replica that had rejoined from an empty disk stayed `diverged` after one flipped bit | Its log had lost the record of the history that it joined, but kept later entries. [H40](H40-truncated-log-diverges.md) read the `history` file only for a log without entries. | The file also wins over the default history, in which Raft never runs |
| H93 | With half of `identity` zeroed, every start failed | Only a few changed bytes, or a wholly overwritten file, counted as damage | So does any file whose other bytes are all the expected ones |

**Not covered:** a log that loses its change from one non-default history to another, and keeps later entries. It looks like an old copy of the log, whose entries
must not be merged, so that replica stops.

**Tests.** `a_replica_whose_log_has_lost_only_the_records_of_its_history_catches_up`, and two more cases in
`a_start_rewrites_an_identity_that_is_overwritten_or_has_an_earlier_or_flipped_version`. Both failed without their fixes.
