# H67: a rewritten log hid intact entries

**Found by** an independent tester, a model, with `storage/rewritten_log_hides_intact_entries.py`. After all three replicas had filled gaps in their logs, one more
damaged entry on each left them all `rebuilding`.

**Cause.** The repair of a gap writes the log again, and a crash must leave all of that or none. It was therefore one batch, and a start skips the rest of a damaged batch.

**Fix.** The repair writes a temporary file with one batch for each entry, and renames it over the empty new segment. Reading past a damaged record within a batch was
rejected: the remains of a torn write would then look like a gap.

**Cost.** Each rewritten entry takes at least 4 KiB, on disk and in memory during the repair. A crash can leave a `.tmp` file in `log`, which a start ignores.

**Test.** `a_corrupt_entry_of_a_rewritten_log_hides_no_other`, which failed without the fix.
