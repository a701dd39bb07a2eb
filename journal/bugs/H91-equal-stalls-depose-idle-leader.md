# H91: a stall of all three disks deposed an idle leader

**Found by** an independent tester, a model, with `replication/equal_disk_stalls_depose_leader.py`: one or two handovers in 10 stalls, at the fixed cadence.

**Cause.** An idle leader tests its disk with a write that is not replicated, and its followers answered from their last sync, which preceded the stall.

**Fix.** A follower syncs before it calls its disk better. Two runs then had no handover.

**Cost.** A handover from a stalled disk takes one more sync of the successor.

**Test.** `an_idle_leader_keeps_its_term_while_every_disk_stalls`, which failed without the fix.
