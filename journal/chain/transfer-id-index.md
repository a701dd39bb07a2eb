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
| Runs in files of their own, with 24-byte entries and a filter for each segment | Chosen at first, as described here, and later [shortened](#short-fingerprints) |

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
sequencer's [memory grew](../measurements/memory.md#what-still-grew) by 2 bytes for each such id, computed as 110 MB an hour for the network at the customer's peak.

Each flush now sets the limit to 16 KiB for each id a second, by its epochs' times, from 1 MiB to 4 GiB. It decays with a time constant of 60 s. The
customer's peak computes to at most 550 MB over 300 sequencers. `measure_id_index 300 random`, which simulates 100,000 ids a second, one run of each at the
same time, at a load average of about 200:

| 300 million random ids | A new id | An old id | Resident |
|---|---|---|---|
| 256 MiB | 10.8 µs | 14.8 µs | 201 MiB |
| By the rate | 2.6 µs | 9.5 µs | 614 MiB |

The cost is that a quiet chain with a long history of random ids reads filters from files, as in the first row, and keeps doing so for up to two flushes of a sudden
burst. That burst was not measured. Until the first flush after a start the limit is the maximum.

## Short fingerprints

With an object store, this index is what still grows on a replica, and what a replacement copies: at 26 bytes an id, 65 to 120 s after a billion
operations, against a target of 60 s.

A sorted run of `n` entries need not store the first `log2 n` bits of a fingerprint, and a location takes about as many. So an entry costs its
fingerprint's length and about 6 bits, at any `n`. A merge cannot lengthen a fingerprint, so all runs have one length.

| Option, by calculation | Bytes an id | Why not |
|---|---|---|
| 128 bits, packed | 17 | 40 to 73 s |
| 96 bits, and a match stays final | 13 | Little margin, and a false match is a wrong answer |
| Old runs in the object store, and only filters local | 2 to 4 | Runs differ between replicas by key and by flush, merges would download them, and each false positive of a filter needs the store |
| A replacement votes before it has the runs | 26 | It cannot lead or repair a peer meanwhile, and the disk grows as before |
| 48 bits, confirmed | 7 | The 14 bits that order an id's senders distinguish nothing for one busy wallet, so after a billion ids 6% of its new ones would read cold history |
| 64 bits, confirmed | 8.8 | Chosen |

A fingerprint is 34 bits of the id's hash, 14 of the sender and a 16-bit tag of both. Entries in memory keep 64 more bits, and are exact.

| False candidates, by calculation | After 100 million ids | After a billion |
|---|---|---|
| A new random id, if one wallet sent them all | 1 in 11 million | 1 in 1.1 million |
| A new sender of an id that has 100,000 | 1 in 11,000 | The same |
| `FindTransfers` reads an operation of another id | 0.6% | 6% |

The executor never reads the archive. It returns an operation with candidates to its call, which searches one snapshot and reads the stored keys,
newest first. If none matches, the call submits the operation again with that snapshot's height, and the executor ignores the candidates up to it. A
set of refuted matches would have needed no change to the executor, but a rewind reuses locations, and a stale member would execute an id twice.
All reads by id make the same search, so `GetTransferStatus` no longer trusts a run's fingerprint.

The cost: a repeat of a flushed id reads its operation once more, unless it is a withdrawal of a cached epoch. A page of `FindTransfers` reads all senders that
share a 14-bit prefix with its first or last, and such addresses are cheap to generate, so it [reads them in chunks](../testing/review-index-and-overload.md) of 16,384.

`measure_id_index 100 random`, three runs of `39cdd3f` beside three of this design, on eight cores that other work shared. Epochs have 4,000 ids.

| 100 million random ids | 24-byte entries | Short fingerprints |
|---|---|---|
| Stored | 26 B | 8.8 B |
| Written | 76 B | 25 B |
| Insert, µs | 0.76, 0.76, 0.73 | 0.67, 0.67, 0.68 |
| A new id, µs | 4.5, 3.8, 3.8 | 1.9, 1.6, 1.6 |
| In batches of 500, as a sequencer searches, µs | 2.2, 2.2, 1.6 | 1.1, 1.0, 1.2 |
| The first 200,000 after a start, which load the filters, µs | 6.8, 6.7, 4.1 | 9.8, 8.6, 8.7 |
| An old id, without its confirmation, µs | 9.8, 9.1, 8.8 | 8.3, 6.9, 8.3 |
| Resident | 212 MiB | 201 MiB |

In one run with time-prefixed ids, a new id took 0.26 µs before and 0.39 after, or 0.18 and 0.16 in batches, and an old one 8.2 and 11.1.

The look-up took three attempts. Each row is one run under builds, where the old design took 5.9 to 6.0 µs, and 2.9 to 3.8 in batches.

| Attempt | A new id | In batches |
|---|---|---|
| Cache the stored filter: a bucket's start, then its tags | 5.3 µs | 5.0 µs |
| Convert it to a Bloom filter with one block for each bucket. The guess that the number of cache misses decided was wrong. | 6.4 µs | 6.6 µs |
| Also compute a key's bits once, and give each dependent load a loop of its own. `perf` had shown three loads that did not overlap. | 3.4 µs | 2.8 µs |

The third change was not tried on the first form.

## What limits the next tenfold

A replacement's 60 s compute to 1.4 to 2.5 billion operations. Past about 2 billion random ids, the filters exceed their 4 GiB. At 17 billion, a
`FindTransfers` reads one operation of another id on average.
