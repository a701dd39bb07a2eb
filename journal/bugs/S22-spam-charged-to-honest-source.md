# S22: on a low disk, spam is charged to an honest source

**Found by** an independent tester, a model, with `isolation/spam_charged_to_honest_source.py`.

**Symptom.** Chain 0 had sent 360,000 exits that the object store had taken off the disk. Chain 2 then spammed within its quota. Chain 0's claims stopped, and the spammer got 70,000 to 77,000 instead of 38,000.

With `--fast`, the spam filled the allowance and stopped the whole destination.

**Cause.** [The fix of H96](H96-claim-estimate-stops-source.md) split the measured growth by each source's claims since the disk became low, so a new source's share was nearly zero.

**First fix.** Each source was charged all of the growth, up to the estimate for its own claims. The spammer then stopped before the destination did, but the honest source stopped with it.

**Fix.** A replica splits the growth that each flush adds among the claims in that flush, and keeps a charge for each source. When it shrinks, as after a move to the object store, all charges fall in proportion.
So they cannot be merged by maximum, as the counts are: only the measuring replica computes them, and its peers copy them.

**Cost.** 20 more bytes for each source in a report and in `disk-baseline`, whose earlier form is migrated. Within one flush, a claim that takes no space is still charged like the others.

**Tests.** That script, `growth_is_charged_to_the_source_that_caused_it` and `baseline_of_format_version_4_keeps_its_counts`.
