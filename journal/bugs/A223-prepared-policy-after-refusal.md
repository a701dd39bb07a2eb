# A223: a prepared policy took effect after exit code 3

**Found by** an independent tester, a model, with `system-tests/clients/prepared_policy_executes_after_refusal.py`, which is also the test.

**Symptom.** `prepared submit` exited with 3, because the wallet was not the token authority. Once it was, the same file took effect.

**Cause.** A chain records no refusal of a policy, and the command reported the error as final.

**Fix.** For a prepared policy, `PERMISSION_DENIED` is undecided: exit code 4, without retries. Its message says that setting another policy voids the file. From then on the error is the final `INVALID_ARGUMENT`.

A record was rejected: a policy has no expiry, so anyone could store records for ever with generated keys. Using up the version instead would let anyone void the authority's prepared files.

**Cost.** A script that expects exit code 3 for this case gets 4.
