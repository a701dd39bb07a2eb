# The object store

## Problem

Every replica kept all history, so disks filled and a replacement copied everything. [Compact history](compact-history.md) had left an append-only
archive with equal offsets on all replicas, and a start that can advance. The object store is a second reason to advance it.

## Design

| Question | Options | Choice |
|---|---|---|
| What a segment is | A range of epochs, or a range of the archive's bytes | Bytes. One implementation in `storage` and `replication` then serves chains, wallet indexes and the aggregator, no row changes, and snapshots, repair and the scan already skip what is below the start. |
| How a replica frees space | Smaller files, or holes | Holes. Files of 256 MiB are the format of 0.1.0, and 900 of them hold 230 GB before the first can go. A hole is punched only in the last file: a full one may be linked into another generation with a lower start. |
| How a range is verified | The blocks' CRCs, an index in the object, or hashes in the manifest | A SHA-256 for each 128 KiB in the manifest. Another group's object has valid CRCs at the same offsets, and an index costs a second round trip. |
| How a read waits | On its thread, by fetching whole records first, or by failing and being repeated | Repeated. The simulation has no thread to block, a blocked read lane would delay local reads, and a receipt needs a few pages of a record of megabytes. After five rounds a reader fetches the whole record. |
| A rewind into cold history | Download while applying, or carry the records in the log | The log, as the migration does. Otherwise a store that is down would stop a replica, and a restart would need it. |
| The HTTP client | `reqwest`, or `object_store`'s connector on the executable's `hyper` and `rustls` | The connector, with `ring`. The new crates' symbols are 1.2 MB. `url` pulled in ICU and changed the features of `syn`, until `idna_adapter` was pinned to its ASCII release. |
| Objects in a backup | In the backup's stream, or files beside it | Files, fetched through a replica. A planned move uses the same stream and must not copy history, the operator lacks a member's credential, and a file is linked into the next backup. |

The manifest entry is checked again when it is applied, against the log alone: it must start at the archive's start, and end below what the machine
needs. For a chain that is its last 128 epochs, which is as far as an abandonment reaches. The aggregator instead copies the few checkpoints that stopped
chains still need into its tables, because one stopped chain would otherwise keep the whole log local.

A segment is at least 1 MiB and 5 minutes old. By calculation the quietest of 300 chains then uploads every few minutes, and an idle one every two hours.

Without a store no task, timer, thread or client exists. That follows from the code; it was not measured on 900 processes.

## Results

Release build of `cf9702f5`, with SeaweedFS 4.18.

**Calls on cold history.** `user_calls --transfer-count 1000000` on one 8-core VM, three runs without a store alternating with three with one, 200 samples
a call. The store was on loopback, so each round trip to a real one comes on top.

| | No store | Store |
|---|---|---|
| Receipt, p99 | 6 to 12 ms | 23 to 31 ms |
| Receipt as JSON, p99 | 7 to 13 ms | 26 to 38 ms |
| Claim proof, p99 | 3 to 7 ms | 14 to 22 ms |
| Repeated withdrawal, p99 | 48 to 49 ms | 61 to 71 ms |
| Export of 264 MB | 3.9 to 4.5 s | 3.2 to 4.0 s |
| Subscription from height 1 | 0.7 to 0.9 s | 2.3 to 2.7 s |
| Catch-up of a wiped replica | 1.6 to 1.9 s | 0.2 to 1.0 s |

A subscription was three times slower because it did not read ahead, as an export does. It does since `c6e9c46`, and so downloads whole
epochs instead of their exits. These runs of the same command alternated on a machine with a load average of 50 to 230, so the loopback row shows no clear gain.

| Subscription from height 1, s | Before | Reading ahead | No store |
|---|---|---|---|
| A proxy adds 30 ms to each request | 3.1, 4.1 | 1.8, 1.4 | |
| Loopback | 1.7, 0.94, 1.1, 1.1, 0.79 | 4.2, 0.94, 1.4, 0.82, 0.73 | 0.73, 1.6, 0.56, 0.68, 0.59 |
| Loopback, 400,000 transfers | 0.50, 0.51, 0.44 | 0.39, 0.38, 0.36 | 0.27 |

**Under load.** One run of `buttonwood-bench`'s `peak` at scale 0.1: 30 chains and 1,500 transfers a second for 12 minutes, on three hosts of 4 cores,
with the store on the load generator's machine and `offload_delay_ms = 60000`. It found no violation, and no request to the store failed.

| Quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Local disk, MiB | 717 | 987 | 1,056 | 1,099 |
| Memory (PSS), MiB | 1,209 | 1,566 | 1,688 | 1,769 |
| Disk writes, KiB/s | 15,461 | 14,296 | 14,256 | 14,200 |
| p99, ms | 124 | 120 | 121 | 122 |

The store held 521 bytes a transfer, and the store and all disks together 899. The local archives had stopped growing: 91 to 94 MB a host halfway, and 73 to
78 MB at the end. Total disk and memory still grew by 4% and 5% in the last quarter, so this run does not show that they level off.

The run also counted 32,583 `UNAVAILABLE` errors. No chain counted one, and multi-host runs without a store have them too. The cause was not found.

**A failing store under load.** `peak` on 30 chains for 480 s, with the code of `c6e9c46`, `offload_delay_ms = 10000` and an HTTP proxy before SeaweedFS. Eight
more clients each asked for up to five old claim proofs a second. Other work loaded the machine unevenly, so the same trace ran beside it without a
store or those clients. Both runs passed every check and the audit of all history.

| The store, for 30 to 60 s | Replicas of 93 that reported a failure | The manifests | Old claim proofs | p99 of transfers, ms | Without a store |
|---|---|---|---|---|---|
| Works | 0 | Grew | 1,081 answered | 122 | 120 |
| Takes 20 s a request | 93 | Grew at a sixth of the rate | 2,191 answered, from cached pages | 140 | 140 |
| Answers writes with 507 | 20 | Unchanged | 1,752 answered | 335 | 356 |
| Closes connections | 93 | Unchanged | 797 errors that name the object | 445 | 440 |
| Flips a bit of each read | 93, also as damage | Unchanged | 1,065 errors that name the object | 555 | 542 |

Within 30 s of each fault's end no replica reported a failure, and the manifests had grown again. No proof differed from an earlier one.

## Concurrent segments

One segment at a time moved 45 MB/s, which [a busy chain outran](../measurements/aged-chain.md#what-limits-the-next-tenfold). A round now hashes, uploads and verifies up to
four at once, and commits those before the first failure. Each step starts with one segment, so a store that fails gets no more requests or unnamed
objects than before. A round of over 5 s is also followed by one, because on a narrow link four would share the bandwidth until all time out.

`user_calls` sent 2.5 million withdrawals while SeaweedFS was down. Copies of that network then started alternately with each build and an empty store.
The rate is the growth of the store's directory over 403 MB. The builds used the `dev` profile, on eight cores that they shared with the store and two other processes.

| MB/s | | | |
|---|---|---|---|
| One segment | 43 | 42 | 41 |
| Rounds of four | 77 | 80 | 80 |

The chain was nearly idle meanwhile, and a distant store was not measured. A sliding window would also overlap one round's uploads with the previous
one's verification. It was not built, because a failure would have to cancel and cut again segments that are in flight.

## What was wrong at first

- **A `Recall` or a migration step could exceed the largest Raft entry.** The first stopped the sequencer, and the second blocked the migration and with it all
  offloading. A command above 8 MiB now travels in parts, which wait in table rows. Appending the parts to the archive would need no rows, but any entry
  between two of them would split the record.
- **A store that was slow but within the timeout raised no alert.** The leader now compares its uploads with the archive's growth. A limit on the backlog's
  age would also have fired for days after a store is added to an old network.
- **A backup linked its base's objects by their length,** so a decayed file passed into every later backup. It now hashes them, and so reads all history
  from the backup's disk each time.
- **Delivery runs one look-up at a time for each relayer,** and retries a failed one for ever. One destination with a cold backlog and a store that is
  down would have stopped every other destination's catch-up. A look-up that takes 250 ms now continues in the background.
- **One repeated cold transfer id failed its whole call,** into which the gateway had merged the client's new operations. It now fails alone.
- **Three restoring replicas upload the same object at once.** SeaweedFS answered 500 while it was starting, so a restore retries.

## Limits

- The background probe reads one random page for each replica every 5 minutes. A full scan would download all history, again and again.
- Objects that no manifest names are never removed. A failed attempt is repeated under the same name, so there is about one for each change of leader during an upload.
- Space is freed by a flush, and often only by the second one, because a reader or the previous snapshot still has the old start.
- The aggregator's downloads are not charged to the caller.
- Only SeaweedFS over plain HTTP was tested: neither AWS nor TLS.
