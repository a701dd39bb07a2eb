# A chain after 100 million transfers

## Problem

Restart, replacement and the highest rate had been measured only on chains with a few million transfers. The targets are for a billion, or as
many as the disks allow: a restart within 3 s, a replacement's vote within 60 s, and a rate within 10% of a new chain's.

## Method

`buttonwood-bench run` keeps every row in memory and deletes its cluster, so the example `user_calls` got `--directory`, and each run adds to
the history of the last. It sends signed single withdrawals with random ids from 1,000 wallets, and verifies each receipt.

```sh
scripts/start-object-store store 3 &
cargo build --release -p buttonwood -p buttonwood-bench --bins --example user_calls
target/release/examples/user_calls --directory aged --object-store store/object-store.toml \
  --transfer-count 100000000 --manual-percent 100 --max-in-flight 60000 --skip export --skip subscription
```

The history was sent in three runs, of 10, 45 and 45 million, and the rate's runs added 6 million. 30 GB of disk allowed no more. Every exit was manual and
stayed unclaimed, so **only the source aged, and no rate here includes delivery**. All nodes and SeaweedFS ran on 12 of a machine's 32 cores, at a
load average of 50 to 350, with the files in the page cache. The first 55 million ran on `b76444f`, and the rest with the [new filter cache](../chain/transfer-id-index.md#the-filters-cache).
No node exited or logged a warning. The history was not audited.

## Results

| Transfers | 10 million | 100 to 106 million | Target |
|---|---|---|---|
| In the store | 2.0 GB | 19.8 GB at 100 million | |
| On each replica, without its log | 0.3 GB | 2.7 to 2.8 GB at 100 million | |
| A killed follower votes again, s | 0.60, 0.80, 0.67 | 0.85, 0.55, 0.44 | 3 |
| All three are killed: the next receipt, s | 1.05, 0.81, 0.71 | 0.69, 0.74, 0.79 | 3 |
| A wiped replica votes, s | 2.3 | 12.5, 8.8, 6.9 | 60 |
| Cold claim proof, p99 of 200, ms | 29 | 24, 35, 22 | 250 |
| Cold receipt, p99 of 200, ms | | 26, and 24 as JSON | 250 |

The chain had no load during these. A wiped replica keeps its identity, and copies what a replacement copies.

The rate is that of 2 million transfers just after a start, on all 32 cores, alternately on a new chain and the aged one. CPU time is that of the nodes and the
client, without the store.

| In order | New | Aged | New | Aged | New | Aged |
|---|---|---|---|---|---|---|
| Transfers/s | 123,000 | 177,000 | 215,000 | 250,000 | 270,000 | 294,000 |
| CPU time, s | 116 | 118 | 109 | 118 | 103 | 109 |
| Load average | 94 | 90 | 80 | 77 | 68 | 59 |

Other load fell throughout, so the order decides the rates. Each of the first two aged runs is above the mean of its neighbours, and the aged chain took 1 to 8% more
CPU than the new one before it. That fits the 10%, but runs of 7 to 16 s do not prove it. No run reached 350,000/s.

Export was not repeated: [cold history exports as fast as local](../chain/object-store.md#results) at a million transfers, and an audit reads only the export.

## What limits the next tenfold

- **A replacement copies the id index,** 26 bytes an operation, here at 230 to 420 MB/s. A billion operations compute to 65 to 120 s, which misses the target.
  With [short fingerprints](../chain/transfer-id-index.md#short-fingerprints) it is 8.8 bytes, and about 1 more for the rest of the state: 24 to 43 s. This run was not repeated.
- **A group uploads, verifies and commits one segment at a time.** A backlog of 0.5 GB moved at about 45 MB/s, which is 230,000 of these transfers a second. The
  three faster runs outran it. A distant store is slower. Several segments in flight would lift that, and leave more unnamed objects after a failure. That was [built later](../chain/object-store.md#concurrent-segments).
- **A list by wallet scans linearly.** An unused wallet's history took 187 ms, with a p99 of 365. A page of unclaimed transfers took 300 to 333 ms, with a p99 of 479.
