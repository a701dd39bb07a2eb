# H38: a distant external chain never certified after a key rotation

**Found by** an independent tester, a model (`keys/external_chain_stuck_after_rotation.py`).

**Cause.** `HubClient` fetched about 300 retirement proofs one after another inside an attempt of 21 s, and each timeout discarded them.

**Fix.** A call fetches them before its first attempt, four at a time, once for each checkpoint and each with its own deadline. Its attempts share them.

**Test.** "a repeated check of a witness fetches no retirement proof again".
