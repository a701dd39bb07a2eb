# Review of the speed work

A model that wrote none of the code reviewed cd4a320..21ecc5b9, by reading: the sequencer, the chain's service and state machine,
the gateway, both SDKs, delivery, transport, the runtime, the aggregator and replication. Storage, history and the object store have
[their own review](review-0.2.md). It found no wrong answer, no broken promise, no panic on input and no deadlock.

## Defect

| Finding | Evidence | Status |
|---|---|---|
| A prefetched page counts as 20 MiB of its client's 256 MiB for as long as its poll waits. Twelve subscriptions to chains with large epochs left 16 MiB for all of that client's pages and calls. A larger page then failed with `OVERLOADED` on each retry. | `prefetched_pages_leave_room_for_the_largest_page_of_another_subscription` failed | Fixed: a page is prefetched only within the first half of the account, so six at a time. Its effect on throughput was not measured. |

## Why the riskiest changes hold

| Change | Reason |
|---|---|
| Checkpoints in the wallets' batch | Checkpoints and wallets share `SignatureCheck::is_valid`, so there is one rule. A batch only confirms, a failed one is split down to that function, and a cache entry holds the hash, key and signature. The key period and retirement proof are checked afterwards, as before. |
| Multiproof receipts | The receiver splits a multiproof into ordinary receipts, and the SDK verifies each against its operation and the header. A malformed one gives a retriable error. Only a client that sets `share_proofs` gets one, which neither 0.1.0 nor the TypeScript SDK does. |
| Parallel apply | One thread makes all writes to the tables and the archive, in a fixed order. The transfer ids go to a separate table. The other tasks only compute. |
| Execution on an earlier view | Views never go back, and overlays and ledger writes are dropped by the height of the view in use. An early search of the flushed ids counts only for the same set of runs. |
| Reads | A batch is complete before its snapshot is captured. A page lists consecutive heights in order, and the next poll starts at the height after it. |
| The gateway's errors | Every submission takes one path. A refusal for lack of credit, a malformed reply and an unreadable epoch are retriable. |
| io_uring | Each write has `RWF_DSYNC`, and a short one is continued. A cancelled write leaks its buffer. The ring holds a shared `flock`, for which the next process waits before it reads the segment. Any failed write stops the replica. |
| Holding a batch | The seal time of the idle epoch and of the fixed cadence closes a held batch. |
| Retirement proofs by range | An aligned range is a subtree of the pinned log, with one hash on its left for each set bit of its start. |

## Left alone

- Submitting to the ring, and the `fstat` calls around it, run on Raft's thread. A file system that blocks them makes the replica
  silent, so its peers replace it. This was not tested with a frozen file system.
- A lying source chain can fail one signature batch in a hundred, and isolate the wallets' clients that share the checkpoints' slot.
  That costs only CPU.
- A client that has used half of its allowance for invalid items is not repaid when a full pipeline refuses its call. Its allowance
  refills within 25 s.
- By a rough estimate, the largest page of transfers is about 79 MB as readable JSON, near the limit of 80 MiB for a response.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| The abandonment tests' set-up | Waits up to 500 ms more for each commit, and asserts it | Stricter. An idle epoch could satisfy the new assertion, but the unchanged final ones require each operation within the committed height. |
| `subscribers_at_one_height_share_a_poll` | New subscribers take separate pages, and share the next poll | As strict for the new behaviour: it counts the polls of both heights exactly |
| TypeScript probe timeout | No existing test changed | Their loopback servers keep the timeout of 1.5 s. Only a test with mock timers covers the 200 ms for a remote gateway. |
| Rebalancing after doubling the hosts | Under 52% of the load and 75% of the nodes move | Stricter than at cd4a320, which had no bound. The first form required 70% of the nodes, and 48ded4f2 removed that. Even loads need 50% of the load to move, so that bound is tight. |
| Two transcripts of the sequencer's core, and the cap of the queueing delay | Longer timers, and 500 ms instead of 300 | Still exact. A new test keeps the doubling that the transcripts no longer show. |
| `connection_to_a_host_that_acknowledges_nothing_fails` | Deleted with the TCP user timeout | Two tests cover the silence detector. A client with one URL now relies on the HTTP/2 ping, which takes 1.75 s. |
| The test of `BatchingController` | Deleted with it | `CongestionEstimator` has its own |
| `full_cache_evicts_the_least_recently_used_epoch` | A higher weight limit | As strict: it keeps the entries light, and a new test covers heavy ones |
| The others | Renamed calls, shared helpers, more assertions, a new frozen hash for a format added since 0.1.0 | As strict |
