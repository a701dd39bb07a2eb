# A truncated log made its replica diverged

**Found by** an independent tester, a model, with `history/truncated_log_diverges.py`. A follower whose segment was cut to 4 KiB stayed `diverged` beside two intact peers.

**Cause.** An empty replica's first batch records the default history, and a later one the history that it joins. Cut between the two, the log gave that default to
tables which had been flushed in the other.

**Fix.** If the log has no entry after the tables, the `history` file wins, provided that its history starts before the tables' last entry, and no earlier than the log's.
The disk then counts towards no quorum until it has caught up.

**Still open.** Without both the log and that file (`--deleted-files`), nothing tells the tables from those of release 0.2.0, and the replica stops instead of guessing.
A copy of the history inside the tables has not been tried.

**Test.** `a_replica_whose_log_is_truncated_before_it_joined_its_history_catches_up`.
