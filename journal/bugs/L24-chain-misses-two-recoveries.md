# A chain that missed two recoveries executed an operation that the first had voided

**Found by** an independent tester, a model, with `recovery/member_misses_first_recovery.py`.

**Symptom.** An operation from 3 s after the first cut paid 700 once the member returned.

**Cause.** The aggregator kept only the last loss, so the chain kept its uncertified epochs up to the second cut.

**Fix.** The aggregator stores the earlier losses too. A chain returns to the cut of the first loss that followed its next epoch, and replays under the version of the last.

**Cost.** One table row, and 28 bytes for each earlier loss in a reply. Losses that 0.2.0 has overwritten stay unknown.

**Test.** `a_chain_that_misses_two_recoveries_keeps_only_the_operations_from_before_the_first_cut`.
