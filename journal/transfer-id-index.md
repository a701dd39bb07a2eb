# The transfer id index

## Problem

Every new operation's id is looked up among all that its chain has executed. Release 0.1.0 kept one row of the LSM tree for each.
Among 100 million random ids, a look-up took 24 µs, because the filters do not fit the block cache, and an insert 9.5 µs and 828
written bytes, because leveled compaction rewrites each row many times. The benchmark's sequential ids hid both.

## Options

| Option | Why not |
|---|---|
| Only make the SDKs issue time-prefixed ids | It helps those (see below), but UUIDs and payouts stay random |
| Runs as rows of the LSM tree | Flushes and snapshots would need no change, but compaction would rewrite the runs, and merges would hold the state's lock |
| Exact keys in the runs | 44 bytes an entry instead of 24 |
| The prototype's 16-byte entry | Two of a sender's billion ids share its 56-bit hash, so the executor would have to wait for an archive read |
| One filter for each run, keyed by the id | An id that every wallet uses, such as 1, always passes it. A merge would hold the whole filter in memory. |
| Runs in files of their own, with 24-byte entries and a filter for each segment | Chosen |

A fingerprint is 48 bits of a keyed hash of the id, 32 bits of the sender, and 48 bits of a keyed hash of both. One index thus also
serves `FindTransfers`, which reads each sender from the stored operation. A false match has a probability of 2^-96 for two ids, and
2^-80 for two senders of one id. The executor therefore takes a match as final. The reply compares the stored operation's content hash,
so a false match would be a `TRANSFER_ID_CONFLICT` and never a second execution. `GetTransferStatus` does not make that comparison.

Merges advance within flushes, by three times the flush's entries. Their progress is not stored: a restart only repeats work. Undoing
epochs stores a bound on each run's locations, and the next merge drops what lies above it.

One random id would widen a run's range to every id, so ids whose prefix is near their epoch's time have runs of their own. Filters are
read when a look-up first needs them. Followers, and a sequencer that gets only time-prefixed ids, hold almost none.

The rows of release 0.1.0 are not migrated. On an upgraded chain a random id still pays for their look-up, but they no longer grow.

## Measurements

CPU time of one thread, including flushes and merges, from single runs of the `storage` crate's example `measure_id_index`. Five ran at
once on a 32-core AMD EPYC with a load average of 80.

| Index | Ids | Insert | Written | Stored | A new id | An old id | Resident |
|---|---|---|---|---|---|---|---|
| Rows | 10 million, random | 2.1 µs | 140 B | 54 B | 16 µs | 27 µs | 34 MiB |
| Rows | 10 million, time-prefixed | 1.4 µs | 119 B | 50 B | 0.22 µs | 7.1 µs | 36 MiB |
| Runs | 10 million, random | 0.78 µs | 52 B | 26 B | 0.71 µs | 4.9 µs | 32 MiB |
| Runs | 100 million, random | 0.80 µs | 76 B | 26 B | 3.1 µs | 7.2 µs | 211 MiB |
| Runs | 100 million, time-prefixed | 0.80 µs | 76 B | 26 B | 0.12 µs | 5.9 µs | 35 MiB |

The prototype looked up a new random id among 100 million in 0.43 µs, on a quiet machine. It indexed each filter directly, where this
searches for a segment and follows a pointer. The guess that the filters' cache misses did not overlap was wrong: testing all filters in a
loop of their own gave 2.75 µs against 2.80 in the same run, and was dropped.

## The filters' cache

It was 256 MiB for every chain, which was wrong at both ends. A busy chain read its largest runs' filters from their files after 120 million random ids. A quiet
sequencer's [memory grew](memory.md#what-still-grew) by 2 bytes for each such id, computed as 110 MB an hour for the network at the customer's peak.

Each flush now sets the limit to 16 KiB for each id a second, by its epochs' times, from 1 MiB to 4 GiB. It decays with a time constant of 60 s. The
customer's peak computes to at most 550 MB over 300 sequencers. `measure_id_index 300 random`, which simulates 100,000 ids a second, one run of each at the
same time, at a load average of about 200:

| 300 million random ids | A new id | An old id | Resident |
|---|---|---|---|
| 256 MiB | 10.8 µs | 14.8 µs | 201 MiB |
| By the rate | 2.6 µs | 9.5 µs | 614 MiB |

The cost is that a quiet chain with a long history of random ids reads filters from files, as in the first row, and keeps doing so for up to two flushes of a sudden
burst. That burst was not measured. Until the first flush after a start the limit is the maximum.

## What limits the next tenfold

The index keeps 26 bytes for each id on the local disk. Past about 2 billion random ids, the filters exceed their 4 GiB.

With an object store, this index is what still grows on a replica, and what a replacement copies: 26 GB after a billion operations. The archive cannot take
its runs, because they differ between replicas by key and by flush. About 6 bytes an id would do if a match could be false, but then the executor
would have to set an operation aside while the archive confirms it. That was not built.
