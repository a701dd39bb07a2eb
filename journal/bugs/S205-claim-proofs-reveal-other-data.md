# S205: claim proofs and the network's status reveal other chains' data

**Found by** a tester, a model, with `api/claim_proof_error_reveals_heights.py` and `api/claim_proof_reveals_certificates.py`.

**Symptom.** The errors of `GetClaimProof` gave any key the epoch of each exit. With one received exit, `exit_root_height` gave any of the source's certificates. `GetNetworkStatus` had every replica's report.

**Cause.** The scope was checked only after a successful read, and only against the exit. The status took no scope.

**Fix.** Without the source's key, `exit_root_height` is denied, and so is every position that is not a certified exit to the key's chains. Other errors lose the chain's text.
The status and the explorer's summary keep only the key's replica reports and undelivered exits. `FindLastExits`, whose error depends on others' uncertified exits, needs the source's key.

**Cost.** The explorer's summary is encoded for each request of a key that lacks a chain.

**Test.** `no_answer_changes_with_the_data_of_chains_outside_the_keys_scope`, and the scripts.
