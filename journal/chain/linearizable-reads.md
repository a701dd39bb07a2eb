# Reads across roles

## Problem

The aggregator shows a header as certified when its checkpoint commits. The sequencer learns that one message later, or much
later if either is paused. In release 0.1.0, 179 of 658,000 pairs of reads under faults showed a height in `GetNetworkStatus`
and then a transfer of that height as `COMMITTED`.

## Options

| Option | Cost |
|---|---|
| Ask the aggregator in each read | One Raft round on the network's only shared group for each read of each chain |
| Wait for every committed epoch | `COMMITTED` could never be reported, and no listing would work while the checkers are down |
| Let the aggregator show a height only once its chain has stored it | The status could no longer be verified against the signed checkpoint |
| **Wait only for headers that were sent to the aggregator** | Chosen |

The aggregator's height is between the sequencer's certified height and the highest header that it has submitted. Mostly they
are equal, or the certificate arrives within one checkpoint. After 100 ms a read asks the aggregator, which decides the case
of a paused chain. All reads of a chain share at most ten such calls a second.

The price is availability: while a submitted header is unanswered and the aggregator is unreachable, a history, or the status of
an unknown transfer, fails with a retriable error. Receipts, proofs and witnesses of certified epochs are still served.

The fault harness found the step "certified, but the sequencer does not know" with the very read that was wrong. It now uses
`GetPendingClaim`, which no public call reaches.

## Errors from a stale registry

| Answer in 0.1.0 | Cause | Now |
|---|---|---|
| `INVALID_PROOF` | The aggregator's key was rotated after the witness was built, or a checker's registry differed | `UNKNOWN_REGISTRY_VERSION` |
| `INVALID_SIGNATURE` | The gateway could not fetch the chain's new key | `UNAVAILABLE` |
| `PERMISSION_DENIED` | The gateway's and the aggregator's registries differed | `UNKNOWN_REGISTRY_VERSION` |
| `INVALID_ARGUMENT` | A header's time was after the latest checkpoint's | `NOT_CERTIFIED` |
| `REFUSED_BY_POLICY`, or a hold in a status | The token was listed after the destination's last certificate | The registry is fetched first |
| `NOT_FOUND` for an exit | A deposed sequencer answered | Leadership is confirmed first |

A chain that has not yet learned of a rotation still serves old certificates without their retirement proofs. A client that knows
of it gets the retriable `INVALID_RESPONSE`.
