# The load generator and the history check

## Problem

One program has to offer up to 200,000 transfers/s open-loop, on the machine that also runs the cluster,
and keep enough of what it saw to judge every promise afterwards from a file.

## Decisions

**The history is the only source of results.** While the load runs, a row's state is one byte, which only
decides when to stop waiting. Outcomes, latencies, the CSV files and the violations are all derived from
`history.bin` afterwards, so `run` and `check-history` cannot disagree.

**An exit is recorded as a row index if it equals that row.** The client compares every field, and
records the full exit if any differs. That loses nothing, and the checker needs no keys or hashes. A
digest of each exit would have made the checker derive every wallet's key again. Measured: 72 to 78 bytes
a row after LZ4, with the genesis and the final balances. Checking 799,138 rows took 1.9 s and 351 MiB.

**Balances are checked at the height of their read.** The expected amount is the genesis plus the credits
minus the exits up to that height. Reads during the load and final reads use the same code, and a transfer
that is still in flight at the end causes no false violation. It needs an order: read the balances, let
the streams reach those heights, stop the streams, then look up the unanswered withdrawals.

**Certification time is when the client first saw the certificate.** Checkpoint time starts at the genesis
time and only slews toward the wall clock, so it cannot be converted to the trace's clock. The client's
time is an upper bound: it can report a miss that was a slow stream, and cannot hide one.

**At the fixed cadence the checker searches for the slots' phase.** Certificates are 10 s apart plus or
minus jitter, so a bound of 10 s on each gap would fail about every second epoch. The check passes if some
phase, tried every 20 ms, gives every slot a certificate. It needs nothing from the sequencer's schedule.

**Lanes, not a task for each row.** A lane sends, verifies and retries its rows through one `Submitter`. There is one
for each 10,000 rows/s, from 8 to 32, and chains are [balanced over them](many-chains.md#smaller-changes). A lane has at most 4,096 retries in flight to a chain, so a backlog costs a few
bytes a row.

**A transfer id is a Feistel permutation of its row index.** It is as random to a store as a real client's id, and the
generator inverts it without a table.

**A generator has fallen behind if a lane never ran out of work for 5 s.** The delay of a send cannot tell that, because a
server's flow control delays sends too. Late rows then make the run inconclusive. Safety checks still apply.

## Measurements

All were taken on a 32-core VM that was also compiling, at a load average of 60 to 280. They show
directions, not the generator's cost on a quiet machine.

15 chains, 319,673 rows at 40,000/s, 4 threads; the first two runs of each version were alternated:

| Version | Generator CPU a row | Its peak RSS |
|---|---|---|
| glibc's allocator, `run_until_cancelled_owned` | 38, 40, 43 µs | 1,307, 1,032, 1,505 MiB |
| mimalloc, `with_cancellation_token_owned` | 25, 34, 25, 24 µs | 606, 1,304, 648 MiB, not recorded |

The first profile was led by page faults (14% in `post_alloc_hook`), `memmove` and `malloc`.
`run_until_cancelled_owned` is an `async fn`, so it stores its 2,048-byte future twice. The two changes
were not measured separately. Afterwards the profile is flat: SHA-256 for receipts is first, with 13%.

30 chains, 799,138 rows at 200,000/s for 4 s, 8 threads, one run each. The cluster refused part of the
load with `OVERLOADED`, and the retries are in the CPU figure:

| Dispatching tasks | Latest send | Generator CPU a row | Load average |
|---|---|---|---|
| 1 | 12,202 ms | 30 µs | about 90 |
| 4 | 391 ms | 44 µs | about 65 |

The load differed and the node binary was rebuilt between these runs, so the dispatchers' share of that
gain is not known.

With lanes and hashed ids, at a load average of 50 to 90, one run each:

| Load | Generator CPU a row |
|---|---|
| 15 chains, 15,000/s | 26 µs |
| 2 chains, 60,000/s with bursts | 14 µs |
| 15 chains, 100,000/s with bursts | 12 µs: page zeroing 14%, SHA-256 11%, `memmove` 8% |

A longer purge delay for mimalloc gained nothing at 15,000/s. Checking 2 million rows takes 4 to 5 CPU-seconds. Checking
the accounts in four parts and reserving the vectors cut its peak from 1,040 to 750 MB.

## Long runs

Runs of over 100 million rows have to fit load machines of 32 GiB. "Before" is `0dea60a` and "after" `0797be9`, on the 32-core VM at a load
average of 30 to 320, so wall times say little. One run each, unless three are shown.

| Change | Measure | Before | After |
|---|---|---|---|
| The balances are checked in 16 parts, not 4 | Peak RSS of `check-history`, `one-source`, 2.0 and 8.1 million rows | 1,049 and 2,886 MiB | 1,006 and 2,293 MiB |
| | Each further row | 318 B | 223 B |
| | CPU | 4.4 and 18.4 s | 7.1 and 20.0 s |
| Audits share their verified checkpoints | User CPU of `reconcile`, 90 chains, 62,743 epochs, alternated | 20.1, 20.1, 20.4 s | 15.7, 15.5, 15.3 s |
| `audit_chain` replays, checks and fetches three pages at once | Final reads and audits, 2 million rows; the machine's load differed | 71 s | 45 s |
| A machine holds only its shard's signatures | Computed, for another shard's row | 64 B | 4 B |

The audit's profile is led by Ed25519: wallets' signatures on a busy chain, and checkpoints' on quiet ones. So its cost follows epochs as well as rows:
25 µs a row in `one-source`, and 89 µs in `peak --scale 0.3`, which had 3 rows an epoch. Two whole runs could not show the shared cache's gain (18 s before, 24 s after),
because one made 51,000 epochs and the other 84,000. Exporting those 90 chains, 363 MB, took 4 s.

`check-history` of 2.7 million rows and 873,000 epochs took 1,077 MiB. That leaves at most 540 B for an epoch, with the probes' reads.

Signing during the load was not built: it would take CPU from the timed part, and 8 million rows are signed in 11 s.

With three volume servers on loopback addresses, 320 objects of 8 MiB were read back intact, and took 753, 809 and 1,001 MB.

## Open

- The check holds every row and epoch in memory, and reads the histories on one thread. Two hours of `peak` may not fit 32 GiB.
- The audit holds a chain's transfer ids in memory, and fetches its pages one after another. It replayed about 170,000 operations/s before the pipeline.
- The SDK verifies each page's certificates with its own cache, before the audit does.
- Once in five runs of `one-source`, the steps after the load had not ended after 270 s, with the generator idle. The cause is
  not known, and three runs at 50,000 to 70,000/s did not repeat it. An audit now fails after 3 minutes without progress, with its height and last error.
