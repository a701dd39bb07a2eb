# A88: an export named a reopened chain nowhere

**Found by** an independent tester, a model, with `audit/export_omits_reopened_chain.py`.

**Symptom.** `export --all-chains` exited 0 without a chain, and listed it in neither `closed_chains` nor `failed_chains`. `reconcile` then exited 8, so no audit passed wrongly.

**Cause.** The command skipped the silent closed chain under one registry, and wrote its report under a later one, in which the chain had reopened.

**Fix.** The report includes each chain that was skipped. It costs nothing.

**Test.** That script, in CI. It fails without the fix.
