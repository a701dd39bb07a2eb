# A copied deployment kept the expired store credential

**Found by** an independent tester, a model, with `recovery/copied_deployment_keeps_expired_credential.py`, which is also the test.

**Symptom.** After `cp -r` of `deployment`, `assemble-backup` failed with `ExpiredToken`, although `credentials_directory` had valid files.

**Cause.** [H212's fix](H212-store-credential-has-two-copies.md) replaced a copy only if its source had a later modification time, which a plain copy resets.

**Fix.** It compares the contents, and the file in `credentials_directory` always wins.

**Cost.** The controller reads two small files for each node and round. An edit of only the copy in `deployment` is overwritten.
