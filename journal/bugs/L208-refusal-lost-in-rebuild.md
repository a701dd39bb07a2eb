# After a rebuild from exports, a refused withdrawal executed

**Found by** an independent tester, a model, with `recovery/refused_operation_executes_after_rebuild.py`.

**Symptom.** The sender had paid again under a new id, and so paid twice.

**Cause.** Exports hold no refusals.

**Fix.** The rebuilt chain executes no signing that expires within 5 minutes of the rebuild, or within 6 minutes of the last certificate if that is earlier. It answers `UNAVAILABLE` until the signing has expired.
[The design](../chain/signing-fence.md) says why a longer signing is not covered.

**Cost.** A signing that was in flight has to be signed again. In the first minutes, so has one with a short lifetime or from an SDK's cached clock.

**Tests.** `a_fence_holds_earlier_rules_and_after_lost_refusals_earlier_payments`, and `recovery/features_survive_procedures.py exports`. The tester's script with `--long-signing` is an expected failure.
