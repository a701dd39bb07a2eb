# R19: four suspected crashes and hangs

**Found by** models that read the code and the documents.

| Suspicion | Attempt | Result |
|---|---|---|
| An impossible committed command aborts every replica | `storage/impossible_command_in_log.py --restart` | **Shown, and open.** The other chain kept settling. It takes an entry that is altered with a valid checksum, or a bug in a sequencer. Skipping the entry would lose a certified epoch, so the replicas stop. |
| An interrupted rotation of the operator's key blocks new connections | `keys/interrupted_operator_rotation.py` | **Shown, and fixed.** Clients got a retriable error until `operator publish`, because the new signatures followed the commit. Accepting the old ones meanwhile would [let a stolen key in](../product/public-tls.md), and one push of both would still follow the commit. So the command now sends them first, and a node keeps them in memory until its registry names the key. One that has restarted pulls them from the aggregator. That costs one more round of pushes. The script, which is in CI, fails without the fix. Its `status` waits 30 s instead of 5, because CI is loaded; the bug lasted until `operator publish`, so no timeout hides it. |
| An audit's memory grows with its transfers | Audits of 40,000, 160,000, 480,000 and 960,000 operations | 69, 137, 245 and 386 MiB. It grows until the 512 MiB block cache and the unsaved changes reach their bounds. No run was long enough to show it level off. |
| A store outage blocks later exits | `storage/store_outage_blocks_new_exit.py`, and the simulation | **Shown in part, and open.** A destination returned to a backlog whose start was only in a failed store. A new transfer settled, so OBJ-4 holds for those. The backlog's newest exit, which the source's disks had, was not credited in 80 s, because a backlog is read in order. Reading past a failed range would change the subscriptions' cursors, and was not built. The expected failure is `known_issue_r19_uncredited_exit_in_a_failed_store_blocks_no_later_exit`. |
