# S22: on a low disk, spam is charged to an honest source

**Found by** an independent tester, a model, with `isolation/spam_charged_to_honest_source.py`. **Open.**

**Symptom.** Chain 0 had sent 360,000 exits that the object store had taken off the disk. Chain 2 then spammed within its quota. Chain 0's claims stopped, and the spammer got 70,000 to 77,000 instead of 38,000.

With `--fast`, the spam filled the allowance and stopped the whole destination.

**Cause.** [The fix of H96](H96-claim-estimate-stops-source.md) split the measured growth by each source's claims since the disk became low, so a new source's share was nearly zero.

**Partial fix.** Each source is charged all of the growth, up to the estimate for its own claims. The spammer then stops before the destination does. Test: `another_sources_earlier_claims_do_not_hide_spam`.
The honest source still stops with it. Charging each flush to its own claims needs a charge for each source that the replicas merge, and the bug was found too late to test that. H96's fix stays, because without it
the honest source stops earlier, with no spam at all.

**Expected failure.** `known_issue_s22_growth_is_charged_to_the_source_that_caused_it`.
