# H226: a chain that returned after the retention counted as damaged

**Found by** an independent tester, which was a model.

**Symptom.** The archiver logged lost objects, and `assemble-backup` listed objects that had expired as damaged.

**Cause.** A base needed one range of log objects. The chain's next entry extended that over the objects that had expired while it was silent.

**Fix.** The catalog records each such gap. A load that skips a damaged object had the same mistake for every idle group. A new run would have been simpler, but the chain would be missing until its next base.

**Cost.** A log object whose catalog has a gap has a longer record. Other objects are as before.

**Test.** `a_chain_that_returns_after_the_retention_needs_no_expired_object`, and `recovery/idle_chain_reported_as_damaged.py`.
