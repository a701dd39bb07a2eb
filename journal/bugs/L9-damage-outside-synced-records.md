# Damage outside a synced log record lost that record

**Found by** independent testers, models, with `storage/unused_log_sector_discards_segment.py`, `storage/garbled_log_block.py` and
`storage/failed_sync_page_cache.py`. In each, faults on two or three replicas lost certified credits, and the chain halted.

| Cause | Fix |
|---|---|
| A start read a segment with one call, took a failure for an empty file, and recycled it | It reads block by block, and retries for 2.2 s. Such a file is never recycled. |
| Each append rewrote the last block, with its synced records | A padding record ends each batch at a block boundary |
| Without `O_DIRECT`, a restart trusted cached pages whose write had failed | A start replaces the last segment that has records with a synced copy |
| One corrupt record, even a flushed one, ended its segment | Each batch ends with its start offset, by which a start finds the later batches. A gap after the flushed state causes a rebuild. |

**Rejected.** Searching for any valid record after the damage: a client could forge one inside a command, and a recycled file would present it at the next start.
So a batch also ends with a random salt of its log.

**Cost.** The data format has version 2. A batch takes at least 4 KiB, so segments fill sooner. To bound the log, an entry counts as at least 1 KiB towards a
flush, so a quiet chain flushes more often. `retained_log_bytes` still counts no padding. [With the other fixes](../measurements/cost-of-fixes.md), the peak writes 10% more.

**A test that failed.** `four_consecutive_paused_checkers_delay_a_withdrawal_by_less_than_450_ms` took 476 ms after this change, and 396 ms before it. Four of 24
seeds were about 100 ms slower than the rest. The timing fitted a second hedge, for a paused checker whose connection was open. Further hedges now wait 40 ms
instead of 120 ms, which gave 392 ms. A pool that suddenly slows down gets its duplicate checks sooner. The test is unchanged.

**Still open.** These are rollbacks of one replica, as before:

- Damage in the last batch, or a read error there that outlasts the retries while writes succeed.
- Segments of earlier releases end at their first corrupt record.

The aggregator uses the same log. `storage/log_faults.py` passed on it once for each of an unreadable unused sector, a garbled block, flipped bits and a
transient read error. The failed sync was run only on a chain.

**Why the checks missed it.** The simulated disk had no read errors, no failed syncs and no mode without direct IO, and a power loss changed only unsynced
bytes. A corrupt log counted as a lost disk, of which a group had one at a time. The disk now has read errors and that mode. The log's tests use them;
the seeded runs do not.

**Tests.** Six in `replication/src/log/tests.rs`, from `a_write_that_garbles_its_blocks_loses_no_synced_entry` on.

## The first batch of the oldest segment

A later tester, a model, showed that damage there lost the segment (`upgrades/first_batch_discards_segment.py`), because no earlier batch gave the salt.
A start now saves the salt in `log.salt`, before its first write. The file is beside `log/`, because the aggregator takes an empty `log/` for a lost log.
The batches override the file, so only damage to both loses the segment. The scan does not read the file.

Tests: `the_batches_after_a_corrupt_one_are_recovered_from_a_later_oldest_segment` and `a_start_restores_a_corrupt_salt_file_from_the_batches`.

## Different gaps on all replicas

A replica with a gap asked for a state, and a rebuilding peer refused, so three such replicas waited for each other. A start now keeps every run of entries.
A peer that has no state to send sends the run that ends with the requested entry, which is safe because logs that share an entry agree on all earlier ones.
The replica prepends it, continues with its own runs, and repeats that until its log reaches a state. No segment is recycled meanwhile.

The first attempt failed before a group's first flush, when a gap cannot be told from deleted tables. A peer whose log is complete now also offers the empty state.

Each step rewrites the log. A write that is damaged on every replica that had it is still lost: the group waits, and needs a backup.

Test: `three_replicas_with_different_corrupt_entries_fill_each_others_gaps`.
