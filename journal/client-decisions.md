# What the clients' decisions rest on

A developer, a model, read both SDKs and the wallet, query and export commands. It did not read the operator's commands or the audit.

| Kind | Where | Rests on | Result |
|---|---|---|---|
| Final error | `submit`, batches | The chain's record, or the signed bytes. A stream's or batch's own error is retriable. | Holds up to that signing's time. No proof: R21. |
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
| | `export` skips a silent closed chain | Its marker file keeps `reconcile` incomplete | Holds, but see H45 |
| | A stream's failed cursor check | Repeated at the next heartbeat | Holds |
| Cache | A policy accepts outputs for 10 s | The exit stays claimable | R24 |
| | The time, for 60 s | Dropped after `EXPIRED` or a later receipt | Holds |
| | A chain's pause, quota or software | Selects only calls and batch sizes | Holds |
| | The token list | Confirmed wherever it must be complete | H33 |
| | Silent servers | Selects only the next URL | Holds |
| Retired key | A self-signed certificate | The latest known operator key, also on open connections | Fixed: R12. A withheld rotation: S1. |
| | Receipts, proofs and stream items | The known registry, which is fetched again only after a failure or with the time | A client accepts a retired aggregator key until it learns of the rotation |
| | Exports | Downloaded again after a rotation | Holds |
