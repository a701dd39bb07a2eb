# State storage

## Problem

A replica's ledger, maps and indexes are derived from its Raft log, so they need no write-ahead log
of their own. They need atomic background flushes, a consistent export, and memory and restart time
that do not grow with history. One machine runs 900 stores, most of them quiet, while a hot chain
makes about 500,000 puts/s of keys of 10 to 60 bytes. Most transfer-id lookups miss.

## Choice

- **Overlay:** a `BTreeMap` with keys of up to 64 bytes and values of up to 20 bytes inline.
- **Tables:** `lsm-tree` used directly. A flush ingests the frozen overlay as new table files and then
  compacts, on the caller's blocking thread. There is no journal, memtable or background thread.
  `fjall` wraps the same tree and adds those three; it was not measured here.
- **Archive:** one byte sequence in 256 MiB segments, with a CRC-32 for each record. A flush syncs it
  and records its length in the same batch as the keys. A restart truncates it to that length.
- **Import:** a new generation directory, made current by replacing one file.

## What reading `lsm-tree` 3.1.14 showed

| Finding | Consequence |
|---|---|
| An ingestion syncs each table and its directory, writes and syncs a version file, and renames a synced pointer to it. Recovery deletes unreferenced tables. | A batch is atomic and durable. With the archive, a flush is at least 8 fsyncs, and a compaction 7 more. Flush by size and rarely: 900 stores flushing every 10 s would make over 720 fsyncs/s. |
| A commit holds the version lock across 5 fsyncs, and `get` and `range` take that lock. | The event loop would stall during every flush. The store reads a pinned version instead. That uses public but undocumented items, so the crate's version is pinned. |
| Creating a tree is 7 fsyncs. | The tree is created by the first flush. |
| Recovery deletes obsolete tables without first syncing the pointer that a crashed process renamed. | The directory is synced before the tree is opened. |
| It calls `std::fs` directly. | The simulation uses a single-file backend behind the same trait, so it does not cover `lsm-tree`'s own crash recovery. |

## Measurements

`cargo run --release -p buttonwood-storage --example measure_store`, on a shared 32-core VM with ext4,
at a load average of 9 to 16. Files were in the page cache.

A quiet store, from 100 in one process:

| Step | Time | Resident memory | File descriptors |
|---|---|---|---|
| Create the data directory and store | 2.0 ms | 4 KB | 1 |
| First flush of 1,000 keys | 8.8 ms | 50 KB | 3 |
| Second flush | 3.7 ms | 61 KB | 4 |

A hot store: unique, uniformly spread 40-byte keys with 16-byte values, 200,000 to a flush, which is
the worst case for compaction and for the cache. A put took 0.56 to 0.71 µs in every run. Each variant
changes one setting and ran once, all four at the same time. The chosen settings also ran once alone.

| Variant | Keys | Hit | Miss | Flush, mean | Flush, max | Open | Process memory |
|---|---|---|---|---|---|---|---|
| Chosen: partitioned filters and indexes, 4 MiB cache | 1M | 8.9 to 9.4 µs | 1.0 to 1.1 µs | 240 ms | 0.8 s | 2 to 5 ms | 35 MB |
| | 10M | 15 to 17 µs | 4.6 to 4.8 µs | 600 to 660 ms | 3.7 to 4.1 s | 4 to 14 ms | 40 MB |
| The library's default partitioning and pinning | 1M | 41 µs | 21 µs | 211 ms | 0.7 s | 2 ms | 37 MB |
| | 10M | 96 µs | 55 µs | 604 ms | 3.5 s | 3 ms | 37 MB |
| 64 MiB cache | 1M | 5.2 µs | 0.8 µs | 206 ms | 0.6 s | 2 ms | 67 MB |
| | 10M | 11 µs | 2.5 µs | 627 ms | 4.1 s | 10 ms | 97 MB |
| Compaction at 8 level-0 tables instead of 4 | 1M | 8.7 µs | 3.8 µs | 100 ms | 0.1 s | 6 ms | 9 MB |
| | 10M | 14 µs | 4.3 µs | 446 ms | 5.7 s | 4 ms | 40 MB |

- Partitioning makes a miss 12 to 20 times cheaper with a small cache.
- A larger cache at most halves a read, so it is a setting (`StoreSettings`) for hot chains.
- Compacting later saves 26% of flush time at 10M keys, but it lengthens the worst flush and can triple
  a miss, which runs on the event loop. It was not taken.

## Limits

- Flush and compaction share one thread, which sustains about 830,000 distinct keys/s up to 1M keys and
  300,000 to 330,000/s averaged up to 10M. Overwrites within one flush are free, but 500,000 *new*
  random keys/s would outrun it. Compaction on its own thread, or a tiered strategy, is untried.
- Each table of about 16 MiB keeps its metadata and top-level indexes in memory and is read at open.
  That is a small cost that grows with the number of keys. It does not grow with the archive.

## Do the tests detect a missing sync?

Four syncs were removed, one at a time: the archive's in a flush, the archive's in an import, the
generation directory's at open, and the directory's after a new segment. Each removal failed at least
one test. The last was caught only by the test with 100-byte segments.

## The simulated host

Node code and openraft call `tokio::spawn`, so crashing one process means dropping a runtime of its
own. Each simulated process is a paused current-thread runtime, stepped one tick at a time. `turmoil`
has the same structure; it was not evaluated in depth, because its sockets and files would still have
had to be wrapped in `Host`, and the disk faults here are specific.

- A blocking job runs inline, so a timed crash can never land inside it. Giving each disk operation a
  future timestamp was rejected: a job that signals completion from inside its closure would announce a
  sync that a crash could still undo. Instead, `schedule_failure` stops a process at its Nth disk
  operation, and disconnects it from the network at that same moment.
- Stepping 15 nearly idle processes through 30 simulated seconds takes 0.46 s at a 1 ms tick and 0.11 s
  at 5 ms.
