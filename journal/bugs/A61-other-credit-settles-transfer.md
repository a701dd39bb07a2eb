# A61: another payment's credit settled a transfer

**Found by** an independent tester, a model (`clients/transfer_accepts_other_credit.py`). `transfer` waited for its credit across a recovery, and another sender's exit reused the position.
It exited 0 with the stage `settled`, and its recipient held nothing.

**Cause.** Rust's `wait_for_credit` compared only the source, position and destination. TypeScript's `waitForSettlement` compared the sender, id and position, but not the payment.

**Fix.** Both compare the whole exit. The error is retriable, because the same id pays once in either history. Payouts and claims already compared it.

**Tests.** `another_payment_at_a_void_exits_position_does_not_settle_it` and "another payment's credit at an exit's position does not settle it". Both failed without the fix.
