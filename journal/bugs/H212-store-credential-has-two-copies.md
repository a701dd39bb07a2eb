# A renewed store credential was reverted, and a recovery used the expired one

**Found by** an independent tester, a model, with `storage/controller_reverts_store_credential.py` and `recovery/expired_store_credential.py`, which are also the tests.

**Symptom.** After a renewal as documented, the controller put the old token back on every host, and `assemble-backup` failed with `ExpiredToken`.

**Cause.** `deployment` kept the copies of the last `deploy generate` or `deploy apply`, and did not know where they had come from.

**Fix.** Those commands record `credentials_directory`. The controller, in each round, and `assemble-backup` and `extract-chain` replace each copy whose source differs (at first only if it was newer, which was [H255](H255-copied-deployment-keeps-credential.md)). A node rereads its file, so nothing restarts.

**Cost.** The controller reads two files for each node and round. An existing deployment learns the directory at its next `deploy apply`.
