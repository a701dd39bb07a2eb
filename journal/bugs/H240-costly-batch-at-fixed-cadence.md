# H240: a batch of costly signatures timed out at the fixed cadence

**Found by** an independent tester, a model, with `system-tests/api/costly_batch_exceeds_call_timeout.py`.

**Symptom.** 1,000 transfers of a 2-of-3 wallet took five calls and 50 s on an idle chain.

**Cause.** After each turn in the intake, a call waited for its jobs' replies, to be charged for its invalid items. A reply needs a commit, so each turn took a slot.

**Fix.** The executor reports the useful cost as soon as it has decided a job, and the call is charged then. That costs nothing.

**Tests.** That script, and `a_call_of_costly_signatures_joins_one_epoch_at_the_fixed_cadence` in the simulation.
