# A30: the Rust stream hid a recovery

**Found by** an independent tester, a model (`api/stream_resumes_across_recovery.py`). After a recovery, `stream credits` exited 4 and advised resuming above a certified credit.

**Cause.** An epoch that did not extend the previous one was a retriable `INVALID_RESPONSE`. A22 and A28 had fixed only TypeScript.

**Fix.** A verified epoch of another history, or a latest certificate below the cursor after a rotation, gives a final `NOT_FOUND`. A recovery usually outlasts the timeout, so
the advice now includes `--previous-hash`, and the SDK has `with_previous_hash`.

**Cost.** One `GetCertificate` for each heartbeat.

**Test.** `a_stream_stops_if_a_recovery_has_discarded_its_last_epoch`.
