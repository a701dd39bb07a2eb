# H133: a surviving disk holds no complete cut

**Found by** the simulation, with `--archive --seed 130`, whose aggregator flushes every 2 KiB.

**Symptom.** After the loss of the site with two replicas of every group, the surviving disks gave no cut with every chain. The simulation then fell back to the log archive, and allowed a larger loss if that was impaired.

**Cause.** A recovery can replay the aggregator's log to any entry after its last flush, but cannot go back before it. A chain's third replica gets entries up to 500 ms late, so a fresh flush can name a header that it lacks.

**Fix.** An aggregator replica freezes its state as before, and writes it 2 s later. So the state on its disk is at least that old. A full backlog, a repair or a snapshot ends the wait at once.

| Other option | Why not |
|---|---|
| Flush less often | A disaster can still follow a flush at once |
| Keep the previous flush's tables | The store would need a second manifest, and the log its entries. With frequent flushes one is not enough. |
| Rewind the flushed state | It keeps only each chain's unstored headers |

**Cost.** The frozen table stays in memory for 2 s, and a restart replays that much more. A chain replica that lags by more, or was down, still needs another source, which no timing can change.

**Test.** The simulation's `LargerSite` again recovers from the disks alone, and may lose at most 2 s even if the archive is impaired.

**A hole in the fix.** The delay [also expired after the disaster](../replication/log-archive.md#a-flush-that-outlived-its-site). An independent tester, a model, showed that in 3 of 24 rounds of `recovery/surviving_disk_lacks_cut.py`.
