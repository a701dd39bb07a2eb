# L202: the archive counted the heights of a lost history

**Found by** an independent tester, which was a model.

**Symptom.** After a recovery to an earlier cut, the archiver could not reach chain 1. `status` showed no missing chain, and a second disaster lost every transfer since the first.

**Cause.** A chain counted as archived if its height was at least the certified one. A recovery, a rebuild and an abandonment all use heights again.

**Fix.** The streams carry a prefix of each header's hash: the chain's for the epochs whose certificates it has not stored, and the aggregator's for each certified header. Below that window the chain has stored a certificate, and it
counts if its registry version is at least the certified header's, which every recovery raises. The catalog keeps only heights that were verified so, and a new run of the aggregator resets them.

Resetting the heights and reconnecting, the first proposal, would still believe a replica that has missed the recovery, and a rebuilt chain's replaced epochs.

**Cost.** The aggregator's ten messages a second have 21 bytes for each chain instead of 8. A chain that is unreachable when the aggregator's run restarts is missing, if the archiver has restarted too. A retired chain is never missing.

**Test.** `a_height_of_a_lost_history_does_not_count`, `an_epoch_that_a_rebuild_has_replaced_does_not_count`, the simulation's recovery with an unreachable chain, and `recovery/archive_status_counts_lost_heights.py`.
