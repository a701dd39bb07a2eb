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

A subscription is three times slower because it does not read ahead, as an export does.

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

## What was wrong at first

- **Delivery runs one look-up at a time for each relayer,** and retries a failed one for ever. One destination with a cold backlog and a store that is
  down would have stopped every other destination's catch-up. A look-up that takes 250 ms now continues in the background.
- **One repeated cold transfer id failed its whole call,** into which the gateway had merged the client's new operations. It now fails alone.
- **Three restoring replicas upload the same object at once.** SeaweedFS answered 500 while it was starting, so a restore retries.

## Limits

- The background probe reads one random page for each replica every 5 minutes. A full scan would download all history, again and again.
- A backup links the previous one's objects without reading them. Only `deploy verify-backup` finds one that has decayed.
- Objects that no manifest names are never removed. A failed attempt is repeated under the same name, so there is about one for each change of leader during an upload.
- Space is freed by a flush, and often only by the second one, because a reader or the previous snapshot still has the old start.
- The aggregator answers a missing or altered object as an overload, without the object's name, and its reads are not charged to the caller.
- Only SeaweedFS over plain HTTP was tested: neither AWS nor TLS.
