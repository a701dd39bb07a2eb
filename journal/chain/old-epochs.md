# Serving from old epochs without rebuilding one for each request

A receipt or proof from an archived epoch costs a rebuild of that whole epoch: 10 to 30 ms for the busiest
chain after a stall. Three times, that turned into work proportional to requests times epochs. None of it
showed at 30 chains or in the simulation, where epochs are small.

| Found by | Symptom | Cause | Fix | After |
|---|---|---|---|---|
| `floods` | Manual transfers *from* the flooded chain took up to 8.9 s | Repeated claims loaded old epochs, which evicted the fresh ones from the one cache. Honest receipts then queued for the archive. | Recent epochs have their own cache. | The flooded chain's p99 414 ms, and the slowest transfer 1.0 s, on a quieter machine |
| `random-faults`, seed 11, 300 chains | 349,647 of chain 0's exits were certified but not delivered in time | Destinations that catch up are meant to share each look-up. A manual exit left a subscription short of the next epoch's `range_start`, and sharing stopped at a relayer's connection, so each of 299 destinations rebuilt every epoch. | A subscription advances past manual exits, and a look-up serves all connections. | 29,646 unfinished, for the next reason |
| The same trace again | 340,000 withdrawals were credited, but their senders had no receipt in time | Replies lost over several failovers were all retried. Each retry rebuilt its epoch, 80 epochs thrashed a cache of 16, and repeats were limited to 4,000/s. | A batch asks for all of its epochs at once, and a client's concurrent requests share one load of each. The shared allowance for repeats covers a full pipeline. | Passed with no violation |

The trace, its seed and its limits were not changed. The two parts of the last fix were not measured apart.

The first reading of the third failure was a safety bug, because the checker reported credits without
exits and wrong balances. It knows an exit only from its receipt or status, so missing receipts look like
that.

A larger cache was rejected, since any size can be exceeded.

## Random access

A page of history touches up to 1,000 epochs, so no cache could have served it. An archive record is now a
sequence of checksummed 4 KiB blocks, and each epoch has a second record, its *layout*: where its credits,
exits and operations start, and the root of each 32 leaves of its three Merkle logs. A proof rehashes one
group of 32 leaves and the group roots. The replica has all of these when it applies the epoch, so it hashes
nothing more.

`user_calls` with a million transfers in epochs of about 10,000, three runs each on a busy machine:

| Median | Rebuilding (`cde3782`) | Random access |
|---|---|---|
| Claim proof | 21 to 30 ms | 0.5 to 1.0 ms |
| Transfer status | 26 to 40 ms | 2.3 to 2.6 ms |
| Subscription from height 1 | 2.0 to 3.3 s | under 1 s |

The layout is read whole, about 6 bytes a transfer, so a read still grows with its epoch, about 40 times
more slowly. The caches and shared loads remain for the callers that need much of an epoch: delivery to a
destination that catches up, and retries of more than 8 items.

## Snapshots

A snapshot carried the whole archive, even to a follower that had been away for a minute, and an
interrupted one started again. An archive depends only on the committed log, so the follower now offers the
length of its own, or of its last unfinished import, with a checksum of the last 64 KiB. It hard-links that
archive's full segments and receives the rest. Hashing the whole prefix was rejected, because it reads as
much as it saves. The gain is tested in bytes, not timed. The tables are still sent whole, a restart of the
receiver loses an unfinished import, and a snapshot no longer replaces a follower's corrupt archive.
