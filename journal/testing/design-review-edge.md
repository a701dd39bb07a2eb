# Design review: API, gateway, SDKs, audit, command line and benchmark

The sources of `api`, `gateway` with the explorer, `client`, `audit`, `cli`, `bench` and the TypeScript SDK were
reviewed by someone who had not written them. The criteria: one job a file, one name for one thing, dependencies
in one direction, and no duplicate or dead code. Searches for repeated lines, unused public items and unused
dependencies found nothing to remove. What follows was found by reading.

## Defects

### `submit_batch` was quadratic

It polled one future for each operation from one task. Probably each finished future is polled again whenever
tokio's cooperative budget runs out; that was not profiled. First attempts now go through a `Submitter`. Only a
failed one gets a future, and continues with the deadline, backoff and withheld refusals of `submit`.

The SDK's CPU time for each operation, with the mock chains of `crates/client/benches/submit.rs`, in a development
build at a load average above 100. Three runs each, alternately, unless noted:

| Operations | A future for each | `Submitter` |
|---|---|---|
| 100 | 5 to 7 µs, and 178 in the run that connects | 15 to 27 µs |
| 5,000 | 16 to 27 µs | 8 to 14 µs |
| 30,000 | 36 to 52 µs | 6 to 8 µs |
| 200,000 | 112 µs and 34 s in all (one run) | 6 µs and 1 to 2 s in all |

A batch of 100 costs about 1 ms more than before. The cause was not looked for. An earlier attempt at 200,000 had
errors after more than a minute; its output did not say under which form, and they did not recur.

### A `Submitter`'s attempt could outlast its timeout

The timeout covered only the wait for the answer. A certificate that fails verification causes a fetch of the
registry, fetches are 250 ms apart, and a submitter verifies one answer at a time. So 10,000 forged receipts would
have held it for 42 minutes. The timeout now also covers verification and the wait for the send queue. A timer is
created only if one of them has to wait.

### The history test that failed once

`history_has_no_gap_or_repeat_while_transfers_flow_and_the_sequencer_changes` asserted a speed. Reading the posting
index, the paging and the linearizable reads under it showed no race.

| Attempt | Result |
|---|---|
| 11 runs, 3 and then 8 at once on one busy core | All passed |
| 6 runs with all nodes but the gateways paused for 3.3 s, about 70% of the time | All passed |
| 12 runs with the same pauses, about 90% of the time | One failed with `chain 0 did not answer within 3s` in its search for unclaimed transfers, three reached the client's deadline of 60 s, and eight were stopped after 150 s |

A search reports a chain that takes over 3 s as unanswered, by design, and the test required that none does. That
fits the [first guess](independent-review.md), but the original failure printed no cause, so it is not proven. No
assertion on entries failed. The test now reads such a page again if every error is `UNAVAILABLE`, as the
TypeScript SDK does. Every page that it uses must still be complete.

## Structure

| Finding | Change |
|---|---|
| `FirstAttempt` copied `PendingCall`, because that reserved memory for a reply | One `PendingCall` that holds only the request |
| The gateway URLs were rotated in three places | One `open_connection` |
| In `bench`, `faults` and `report` depended on `run`, and `run` on them | The measurements from `/proc` are the module `usage`, and `RunMeasurements` is in `report` |
| `Stage` had a copy in the history, and an unused second spelling | One type, with `get_name` |
| A node's Raft group was computed in three crates | `NodeId::get_group` |
| The command line repeated `ClaimWait::new`, the view of token listings and a token's fields | Removed |
| A row's scheduled time was computed five times, and an optional height parsed three times | One function each |
| The command line's `output.rs` had three jobs, and `queries.rs` also held `stream` and a view | `output/`, `stream.rs` and `views.rs` |
| The gateway's `http.rs` also counted buffered bytes and built the RPC service | `clients/reservation.rs` and `service.rs` |
| Two different functions were `describe_error`, two `parse_chain`, and two constants `MAX_BATCH_OUTPUTS` | Renamed |
| Everyday words: `ChainStanding`, `ReplicaSurvey`, `EpochFigures`, `ask_chain` | `ChainStatus`, `ReplicaReportCache`, `EpochStatistics`, `query_chain` |

The load generator is no more expensive. For 119,713 rows (`highest-rate --scale 0.01 --rate 8000 --duration-s 15`,
development builds, a busy machine, three runs each, alternately) it took 5.3 to 5.9 s of CPU before and 4.6 to
5.6 s after. Its peak RSS was 130 to 136 MiB before and 129 to 153 MiB after. The later build also has other changes
of that day, and the highest rate was not measured.

## Left as it is

| Finding | Why |
|---|---|
| `claim_batch` and payouts also poll many futures from one task | A claim has no stream to share, and a payout has at most 10,000 in flight. Neither was measured. |
| Three places share one fetch among concurrent callers: the SDK's registry, the gateway's status and the explorer's summary | They differ in what a failure and an older result may be used for |
| The benchmark's `Cadence` mirrors `EpochCadence` | It needs `clap` and `borsh`, which the chain's settings should not |
| The command line converts a `DeploymentError` in two ways | A timeout is `START_FAILED` for a command that starts nodes and `NOT_READY` for one that administers them. Both are now in `failure.rs`. |
| A server of another network is `WRONG_NETWORK` in TypeScript and `INVALID_ARGUMENT` in Rust | Changing either changes behaviour |
| The method `IsClaimed` is `get_claim` in the SDKs, and `waiting_for` is `ClaimWait` in Rust | The SDK's types hold more: a receipt, and a policy's reason |
| The explorer formats amounts without the TypeScript SDK | It is served as it is written, without a build step |
| Only tests and examples call `audit_export`, `export_chain` and `encode_export` | They are the audit library's in-memory interface, which tests in several crates use |
