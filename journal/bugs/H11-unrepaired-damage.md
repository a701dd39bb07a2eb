# Some damage was never repaired

**Found by** independent testers, models. A second tester found the two variants in the last rows, after the first fixes.

| Script | Cause | Fix |
|---|---|---|
| `storage/bad_sector_never_repaired.py` | The kernel reads a page before a partial write, so each repair failed | An unreadable page is first overwritten whole |
| `storage/rebuild_copies_whole_archive.py` | A store that did not open offered no archive, and failed imports stayed | The archive's bounds are found from its blocks. A failed import is removed at once. |
| `storage/zeroed_identity_prevents_start.py`, `storage/unreadable_identity_prevents_start.py` | Neither counted as damage | Both are rewritten, as is a flipped version digit. An unreadable `state/current` causes a rebuild. |
| `storage/stray_file_stops_replicas.py` | `lsm-tree` refuses a foreign name among its tables | A start moves it to the parent directory |
| `storage/garbled_identity_prevents_start.py` | The first fix compared a count of characters with one of bytes | Each byte is one character |
| `storage/recreated_stray_directory.py` | The first fix reused the target's name | The name has the inode number |

**Cost.** Other blocks in an overwritten page stay corrupt until a read or the scan has them repaired. A reused archive is verified only by reads and the scan.

**Still open.** If the write of a whole page fails too, the replica stays damaged, and may keep leading. With an unreadable `state/current`, a rebuild
still copies the whole archive.

**Tests.** In `storage/tests/storage`: `an_unreadable_sector_of_the_archive_is_overwritten_with_a_peers_blocks`,
`an_import_reuses_the_archive_of_a_store_whose_tables_cannot_be_opened`, `unreadable_metadata_does_not_prevent_a_start`,
`a_start_rewrites_an_identity_that_is_overwritten_or_has_an_earlier_or_flipped_version` and `foreign_entries_among_the_table_files_are_ignored`.

**A damaged index of transfer ids panics the sequencer.** That lead is the documented single exit. With all of a sequencer's runs overwritten, it exited once, its supervisor restarted it, and it
had repaired itself within a second. About 300 repeated withdrawals all got their first receipts.
