# The audit's state and the reconciliation

## Problem

The audit held every transfer id and balance in memory, and always started at epoch 1. A year at 15,000
transfers/s has 470 billion ids. Nothing compared one chain with another, and a command without
`--network` accepted a file's own network.

## State on disk

Ids, balances, epoch hashes and credits are in the storage crate's `Store`, whose flush is atomic and
checksummed. A summary with the header and the sums goes into the same flush, so the state is always that
after one epoch. `Store` stops the process on a corrupt block, which suits a replica but not a command, so
it gained reads and a flush that return errors. `audit_chain`, which the benchmark and the demo call, stays
in memory.

An epoch below the saved height is compared by the hash of its bytes. Only skipping it would let an altered
file pass, and verifying it again would make an overlap as slow as a new range. A key rotation adds
retirement proofs, so different bytes are verified and then compared by header hash.

The file had one checksum at its end, which cannot name an epoch or tell how much of an interrupted export
is intact. Each frame now has its own, and the header holds the range.

## Matching credits

- Sums for each source and token alone are not enough. They cannot be split at the height where the
  source's export ends, which is unknown while the destination is audited. They also miss a fork whose sums
  agree.
- A record for each credit is more than is needed. A credit is proven under a source header, so it is one
  of the audited exits if that header is the audited one. The state has one record for each source epoch in
  each destination epoch.

A credit beyond its source's export is certified, and the supply equation holds with a term for it. That
result is still `incomplete`: otherwise an export of height 0 would make any source look balanced. Exports
taken one after another under load nearly always have such credits, so `--all-chains` ends them all at one
checkpoint.

## Speed

The machine was oversubscribed throughout (load average 45 to 105 on 32 cores), so wall times are poor
evidence. The input was 1.8 million withdrawals and as many credits.

| Change | Before | After |
|---|---|---|
| Check the next batch beside the replay, and read balances in parallel (one run each) | 18.7 s | 17.2 s |
| Read a source's header hashes in pages of 64: 300 saved chains, 900,000 credits | 16.8 s of CPU | 13.2 to 15.1 s |

Both gains were smaller than expected. The replay's thread limits one chain: it took 6 to 7 s of the 69 s of
CPU, a third in cache misses of the balance map and a third in inserts into the store's overlay. The next
steps are to move those inserts to the flush's thread, and to shard the ids.

Not measured: an idle machine, and a state much larger than memory, where each new id costs filter reads and
compaction. Peak memory was 0.8 GB at 1.8 million operations and 1.3 GB at 4.8 million; the block cache may
take 512 MiB, and a plateau is not shown.
