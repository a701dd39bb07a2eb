# A Rust subscription in a `select!` loop never reconnected

An independent tester, a model, cancelled `receive_epoch` every 2 ms and stopped one gateway. The stream returned neither an epoch nor an error.

**Cause.** The backoff and the deadline lived in the caller's future, so each cancellation restarted them before the ended subscription was dropped.

**Fix.** The task that received one response now runs the whole retry loop.

**Test.** `stream_reconnects_or_fails_although_every_call_is_cancelled`.
