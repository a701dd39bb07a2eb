# S19 and A87: a lying destination answers for its source

**Found by** an independent tester, a model, with a member's replica that has only its own credential.

| Id | Script in `hub/` | Symptom | Cause | Fix |
|---|---|---|---|---|
| S19 | `lying_destination_captures_source_route.py` | `transfer-status` printed `expired` for a debited withdrawal, and a payout sent the member its signed operations, also over TLS | The destination's error named a sequencer. The gateway added that replica's address, and the Rust SDK stored it as the route of the call's chain, the source. | Only a replica adds an address, to its own `NOT_SEQUENCER`. The SDK follows no other code's address. |
| A87 | `lying_destination_fails_status_for_good.py` | `GetTransferStatus` failed with the final `EXPIRED` for a certified withdrawal | The gateway passed on the destination's error as that of the call | A final error from `GetExitStatus`, `GetClaim` or `ProveCredits` becomes `UNAVAILABLE`. No honest chain gives one. |

**Cost.** None. **Limit.** A destination can still keep the status of its own outputs unavailable. `allow_partial` gives the others.

**Tests.** `destination_cannot_redirect_the_calls_of_its_source` and `destination_cannot_give_a_withdrawal_a_final_error`.
