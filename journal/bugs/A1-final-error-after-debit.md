# `transfer` exited with "refused for good" after the debit

Two independent testers, models, ran a cross-chain `transfer` whose `--url` named the source's replicas. The recipient was
credited, and the command exited 3 with `WRONG_CHAIN`.

**Cause.** The error of a read after the debit kept the class of its code. The command line also classified by the code, and so
ignored a server's `retriable` on `UNKNOWN_CHAIN`, `WRONG_CHAIN` and `NOT_FOUND`.

**Fix.** The command line classifies by `ApiError::is_retriable`. After a receipt it exits 4, with the report. The same mistake
was in `wait_for_settlement`, `waitForSettlement`, and a payout that had paid rows or had an earlier run.

**Cost.** A started payout that lacks funds, or whose exit a policy holds, exits 4 instead of 3 until that changes.

**Tests.** `replica_urls_cause_no_unchecked_debit_and_no_final_error_after_one`, and "a destination's error never refuses an
executed withdrawal" in TypeScript. An existing payout test expected exit code 3 for a debited row, and now expects 4.
