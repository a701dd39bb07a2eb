# R19: four suspected crashes and hangs

**Found by** models that read the code and the documents.

| Suspicion | Attempt | Result |
|---|---|---|
| An impossible committed command aborts every replica | `storage/impossible_command_in_log.py --restart` | **Shown, and open.** The other chain kept settling. It takes an entry that is altered with a valid checksum, or a bug in a sequencer. Skipping the entry would lose a certified epoch, so the replicas stop. |
| An interrupted rotation of the operator's key blocks new connections | `storage/interrupted_operator_rotation.py` | **Shown, and fixed.** Clients got a retriable error until `operator publish`, because the new signatures followed the commit. Accepting the old ones meanwhile would [let a stolen key in](public-tls.md), and one push of both would still follow the commit. So the command now sends them first, and a node keeps them in memory until its registry names the key. One that has restarted pulls them from the aggregator. That costs one more round of pushes. The script, which is in CI, fails without the fix. |
| An audit's memory grows with its transfers | Audits of 40,000, 160,000, 480,000 and 960,000 operations | 69, 137, 245 and 386 MiB. It grows until the 512 MiB block cache and the unsaved changes reach their bounds. No run was long enough to show it level off. |
| A store outage blocks later exits | None | Still documented in `docs/object-store.md`. [H43](H43-store-outage-after-rotation.md) has the outages that stopped whole chains. |
