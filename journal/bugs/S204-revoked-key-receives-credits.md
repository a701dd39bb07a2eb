# S204: a revoked key's `WaitForCredits` goes on delivering

**Found by** a tester, a model, with `api/revoked_key_receives_credits.py`.

**Symptom.** The stream delivered two credits, 5 s and 8 s after its key's line was deleted.

**Cause.** Each kind of stream had its own check. This one checked only at its start, submission streams only at a request, and no idle stream ended. A unary wait also answered after the revocation.

**Fix.** Every stream passes `AccessControl::guard_stream`, which checks the key before each message and every second. Every unary response passes the same check.

**Cost.** With keys, one more look-up for each call, and one wake-up a second for each idle stream.

**Test.** `revoking_a_key_ends_every_stream_and_wait`, and the script.
