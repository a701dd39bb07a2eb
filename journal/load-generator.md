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

**One task a row, through the SDK's `submit`.** The SDK batches concurrent calls onto one stream and
retries each by itself, so the benchmark measures what a user of the SDK gets.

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

## Open

- 60 s at 200,000/s has not been run. At 24 to 44 µs a row it needs 5 to 9 cores. The next step would be
  a batch call in the SDK, with one task and one history event for each millisecond's rows.
- A row in flight holds a 2 KB task, and the peak was about 4 KB a row. If the cluster settles far less
  than is offered, the generator's memory grows with the backlog.
