# S203: an unfunded transfer's error reveals another chain's wallet states

**Found by** a tester, a model, with `api/error_reveals_wallet_states.py`.

**Symptom.** With any key, local transfers from an empty wallet failed with `WALLET_BLOCKED`, `WALLET_NOT_OPEN` or `INSUFFICIENT_BALANCE`, by the recipient's state.

**Cause.** Submissions needed any key, on the wrong assumption that their answer is only about what their signature covers.

**Fix.** An operation, confirmation, policy update or refund needs the key of the chain that executes it, and a claim that of either end. The check is for each item, so one denial does not end a shared stream.
Checking the balance first was rejected: the errors would still show transfer ids, records and the token authority.

**Cost.** A client that pays on several chains needs all of them in its key. The denial is marked retriable, because an earlier attempt may have executed.

**Test.** `no_answer_changes_with_the_data_of_chains_outside_the_keys_scope`, which sends every call of the schema before and after other chains' data changes, and the script.
