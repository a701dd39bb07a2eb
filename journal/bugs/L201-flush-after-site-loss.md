# L201: the surviving disk had flushed past every cut

**Found by** an independent tester, which was a model.

**Symptom.** Two of three hosts died just after the third's aggregator had begun a flush. Its disk then gave no cut in 4 of 4 losses. Simulation seeds 51300312, 51300316 and 51300329 showed the same.

**Cause.** The flush waited for 2 s of wall time, which also pass on a survivor.

**Fix.** It also waits for an entry that was committed after that delay ([8a118d00](../replication/log-archive.md#a-flush-that-outlived-its-site)).

**Cost.** A halted aggregator keeps its last flush pending, and its log.

**Test.** `the_aggregator_of_a_surviving_disk_does_not_flush_its_last_checkpoints`, and `recovery/surviving_disk_flushes_past_cut.py`.
