# What the clients' decisions rest on

A developer, a model, read both SDKs and the wallet, query and export commands.

| Kind | Where | Rests on | Result |
|---|---|---|---|
| Final error | `submit`, batches | The chain's record, or the signed bytes. A stream's or batch's own error is retriable. | Holds up to that signing's time. The chain [signs it](signed-answers.md). |
| | `transfer --id`, `token create` and `mint`, Rust's `withdraw` | A second refusal, signed after a new reading of the time | Fixed: A10, A29 |
| | A destination's refusal | A policy or registry read during the call. Final only for a generated id. | Fixed: A42 |
| | An unknown chain, symbol or row | A registry that the aggregator has confirmed since `connect` | Holds |
| | A payout's balance or policy check | Final only if no run has started | Holds |
| | `PAYOUT_CONFLICT`, `PAYOUT_REPEATED` | Verified receipts | Holds |
| | `policy set` | The chain's version and replaced policies | Fixed: A19 |
| | `claim` | The destination's answer for each exit. A retriable one decides the exit code. | Holds |
| | A stream | A certified epoch of another history, or a lower height after a rotation | Fixed: A28, A30 |
| | `connect` | A wrong network, or certificates that fail on every URL | Fixed: A35. Exit code 2 says nothing about an earlier run. |
| | After a debit | Nothing: every error is retriable | Holds |
| Error as a default | A payout's `unpaid` | No receipt, and no open expiry marker | Fixed: A4 |
| | A payout's unread credit | The row stays `sent` | Holds |
| | `transfer` without a status | The receipt alone | Fixed: A31 |
| | A search's silent or closed chain | Named in the result. An external one is not. | Fixed: A41, and A36 except in the API |
| | `find-transfer` without a status | Reported as `status_error` | Holds |
| | `export` skips a silent closed chain | Its marker file keeps `reconcile` incomplete | Holds. Fixed for a member without an epoch: H45 |
| | A stream's failed cursor check | Repeated at the next heartbeat, with the network's status | Fixed: A60 |
| Cache | A policy accepts outputs for 10 s | The exit stays claimable | R24 |
| | The time, for 60 s | Dropped after `EXPIRED` or a later receipt. A given id needs a reading of at most 1 s. | Fixed: A55 |
| | A payout's guards and paid rows | Read again after a change of the aggregator's key | Fixed: L30 |
| | A chain's pause, quota or software | Selects only calls and batch sizes | Holds |
| | The token list | Confirmed wherever it must be complete | H33 |
| | Silent servers | Selects only the next URL | Holds |
| Retired key | A self-signed certificate | The latest known operator key, also on open connections | Fixed: R12. A withheld rotation: S1. |
| | Receipts, proofs and stream items | The known registry, which is fetched again only after a failure or with the time | A client accepts a retired aggregator key until it learns of the rotation |
| | Exports | Downloaded again after a rotation | Holds |

## The operator's commands and the audit

Another developer, a model, read `operator`, `status`, `export`, `audit`, `reconcile`, and how the backup commands report. It did not read `deploy apply`, the controller or the restore itself.

| Kind | Where | Rests on | Result |
|---|---|---|---|
| Final error | `CHANGE_REFUSED` for an invalid change | A registry from the aggregator's leader, under the directory's lock | Holds |
| | The same after a lost reply | The aggregator answers an applied update with its version | Holds |
| | The same for a checker or key holder that does not answer | One push of 5 s | This run made no change, but a repeat may succeed. Kept, because `docs/operations.md` defines the code so. |
| | `list-token` of an absent token | The issuer's certified balances. A failed read is retried, and exits 4. | Holds |
| | `AUDIT_FAILED`, `SUPPLY_DISCREPANCY` | The files alone. A failed read is `IO_ERROR`. | Holds |
| Success without a change | A command that finds its goal in the registry | The leader's registry, which must have every entry that the operator knows | Holds for that moment. An update of a run that exited 4 has no expiry, so repeat that run before its opposite. Not reproduced. |
| Error as a default | `replace-replica`'s list of replaced credentials | Two files | Fixed: S16 |
| | A node that misses a push | Listed in `unreached_nodes` | Holds |
| | `accept-loss` cannot pull a node's later entries | Treated as an unreached node, so that no member can block a recovery | Holds, as `docs/recovery.md` says |
| | `accept-loss` gets no answer from a chain | It waits, unless it has `--force` | Holds |
| | `add-checker` cannot read checker 0's settings | It uses the defaults | Affects only tuning |
| | `status` gets no answer from a replica | Shown as `unreachable` | Holds |
| | A backup's or restore's failed chain | Named, with a nonzero exit code | Holds |
| | `export` cannot remove a `.pending` file | The finished export covers its height | Holds |
| Cache | `export` and a paused chain | A stale registry only selects whom to ask | Holds |
| | An audit's saved state | Stands in only for a closed chain's confirmed last epoch | Holds: A7 |
| | An audit's known rotations | All given files, the state and the deployment | An auditor with none of the later entries cannot know of a rotation |
