# H224: `ACCESS_DENIED` is too large for proxies and gRPC clients

**Found by** a tester, a model, with `api/denial_lists_every_chain.py`.

**Symptom.** With 1,000 chains in a key, the error had 18,649 bytes of metadata.

**Cause.** Its message listed every chain.

**Fix.** Above 16 chains it gives their number.

**Cost.** None.

**Test.** `a_denial_is_short_for_any_number_of_chains`, and the script.
