# A35: a final error during a rotation of the operator's key

**Found by** an independent tester, a model (`keys/repeat_during_operator_rotation.py`). The repeat of an executed transfer exited 2.

**Cause.** An honest gateway briefly offers the new registry with its old record. The Rust SDK took that for a certificate that can never be trusted.

**Fix.** A record without the current key's signature is still refused, but as `UNAVAILABLE`, so the client retries.

**Cost.** A real impostor is reported only at the timeout, with exit code 4.

**Test.** `a_client_that_knows_of_a_rotation_refuses_a_certificate_under_the_retired_operator_key` expected exit code 2, and now expects 4 with the same cause.
