# Two ways in which the log archive lost a base

**Found by** a review of this journal by a model (the first), and by reading the expiry (the second).

**Symptom.** Deleting one log object of a young archive left no usable copy. And the last complete cut could lose a base to the expiry.

**Cause.** Only one object listed a new base until the next whole catalog, and without a whole catalog the changes were ignored. The expiry kept for the last complete cut each group's base from two objects before it,
but a group whose run had just restarted needed a later one.

**Fix.** The next object repeats each change of the bases, and a load uses the changes that it finds. The expiry keeps every base from that one up to the cut's object.

**Cost.** A few bytes in each log object.

**Test.** `a_young_archive_has_every_base_without_any_one_log_object` and `the_last_complete_cut_keeps_the_first_base_of_a_new_run`.

**A third,** found by the simulation's new invariant (seed 8): a copy of a recovered aggregator offered cuts from before its history began, at which its log cannot be ended. The assembly failed if such a cut was the newest
with every chain. `list_cut_choices` now skips them, and the earlier history's copy offers them.
