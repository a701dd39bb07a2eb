# H220: `upgrade-chains --all` upgraded a chain that runs other software

**Found by** an independent tester, a model, with `system-tests/upgrades/upgrade_all_includes_other_software.py`, which is also the test.

**Symptom.** Such a chain was upgraded for good if its admission listed a replica.

**Cause.** The command tested for replicas.

**Fix.** It reads each member's saved admission request, which has a `ledger_hash` exactly for other software.

**Cost.** If a request is missing from the deployment, `--all` fails and the operator names the chains.
