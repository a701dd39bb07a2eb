# H227: a replica's own port ignored a wait's timeout

**Found by** an independent tester, a model, with `system-tests/api/replica_credit_wait_timeout.py`, which is also the test.

**Symptom.** `WaitForCredits` with `timeout_ms` 1000 got `UNAVAILABLE` after 3 s.

**Cause.** The API server of a replica dropped each call's deadline, so the chain used its default. An operation's deadline for admission was dropped too.

**Fix.** The deadline reaches the chain. That costs nothing.
