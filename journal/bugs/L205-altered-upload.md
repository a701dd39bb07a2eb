# L205: one altered upload left a gap under complete cuts

**Found by** the simulation (H143), and on real processes by two independent testers, which were models.

**Symptom.** The store altered one byte of one log object. `status` showed fresh complete cuts, but a recovery kept 11 of 76 settled transfers.

**Cause.** After the failed read-back, the archiver loaded the catalog from that object, whose header was intact.

**Fix.** A load verifies the newest object's sections ([8a118d00](../replication/log-archive.md#h143-a-damaged-section-under-an-intact-header)), which also covers a crash before the read-back.
The gap had stayed open for a minute in the simulation because a base copy waited 60 s for a dead replica. It now waits 5 s, and twice as long after each failure.

**Cost.** One more download at each start.

**Test.** `ArchiveMonitor` copies the simulated store with each sampled status, and assembles the reported cut from that copy. Two of five seeds now take no second base, which would hide a gap.
`each_reported_cut_can_be_assembled_after_a_bad_upload` constructs four faults, each with and without a restart. On real processes: `recovery/archiver_counts_damaged_log_object.py`.
