# Damage outside a synced log record lost that record

**Found by** independent testers, models, with `reports/unused_log_sector_discards_segment.py`, `known/garbled_log_block.py` and
`known/failed_sync_page_cache.py`. In each, faults on two or three replicas lost certified credits, and the chain halted.

| Cause | Fix |
|---|---|
| A start read a segment with one call, took a failure for an empty file, and recycled it | It reads block by block, and retries for 2.2 s. Such a file is never recycled. |
| Each append rewrote the last block, with its synced records | A padding record ends each batch at a block boundary |
| Without `O_DIRECT`, a restart trusted cached pages whose write had failed | A start replaces the last segment that has records with a synced copy |
| One corrupt record, even a flushed one, ended its segment | Each batch ends with its start offset, by which a start finds the later batches. A gap after the flushed state causes a rebuild. |

**Rejected.** Searching for any valid record after the damage: a client could forge one inside a command, and a recycled file would present it at the next start.
So a batch also ends with a random salt of its log.

**Cost.** The data format has version 2. A batch takes at least 4 KiB, so segments fill sooner. To bound the log, an entry counts as at least 1 KiB towards a
flush, so a quiet chain flushes more often. `retained_log_bytes` still counts no padding. [With the other fixes](cost-of-fixes.md), the peak writes 10% more.

**A test that failed.** `four_consecutive_paused_checkers_delay_a_withdrawal_by_less_than_450_ms` took 476 ms after this change, and 396 ms before it. Four of 24
seeds were about 100 ms slower than the rest. The timing fitted a second hedge, for a paused checker whose connection was open. Further hedges now wait 40 ms
instead of 120 ms, which gave 392 ms. A pool that suddenly slows down gets its duplicate checks sooner. The test is unchanged.

**Still open.** These are rollbacks of one replica, as before:

- Damage in the last batch, or a read error there that outlasts the retries while writes succeed.
- Damage in the first batch of the oldest segment, unless it is segment 0, loses the rest of that segment, because no salt is known yet.
- Segments of earlier releases end at their first corrupt record.

The aggregator uses the same log. No script was run on it.

**Why the checks missed it.** The simulated disk had no read errors, no failed syncs and no mode without direct IO, and a power loss changed only unsynced
bytes. A corrupt log counted as a lost disk, of which a group had one at a time. The disk now has read errors and that mode. The log's tests use them;
the seeded runs do not.

**Tests.** Six in `replication/src/log/tests.rs`, from `a_write_that_garbles_its_blocks_loses_no_synced_entry` on.

**Still open.** A later tester showed that damage to the first batch of the oldest segment loses that segment (`storage/first_batch_discards_segment.py`), because no earlier batch gives the salt.
The expected failure is `the_batches_after_a_corrupt_one_are_recovered_from_a_later_oldest_segment`. Keeping the salt outside the segment has not been tried.
