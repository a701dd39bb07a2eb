# H209: clients never leave a gateway whose keys file is unreadable

**Found by** a tester, a model, with `clients/no_failover_from_unreadable_api_keys.py`.

**Symptom.** Every command failed with `UNAUTHENTICATED` although its second URL worked, and `stream` exited without a height to resume from.

**Cause.** The gateway answered as for a wrong key, and clients took that error for the whole network's.

**Fix.** The gateway answers `UNAVAILABLE` and fails `/readyz`. Both SDKs try each URL after `UNAUTHENTICATED`, which also covers a copy that lacks a new key. `stream` gives its height after a denial.

**A regression of the first fix (H252),** which a new tester, a model, found: with a wrong key and one URL down, a call ran until its deadline and often reported only `UNAVAILABLE`, and the deposit feed never ended.
The refusal now stands once every URL has refused the key or was unavailable. `clients/wrong_api_key_with_gateway_down.py` and `clients/feed_ignores_revoked_key.py` show it.

**Test.** `a_client_leaves_a_gateway_whose_keys_file_is_unreadable_or_lacks_its_key`, a test in `backoff.test.ts`, and the script.
