# An earlier release opened newer data

**Found by** an independent tester, a model, with `upgrades/released_node_opens_upgraded_data.py`.

**Symptom.** Replicas of 0.1.0 panicked in a loop on data that 0.2.0 had written, instead of refusing it.

**Cause.** 0.2.0 added stored commands and tables, and left `format_version` at 1.

**Fix.** The version is 2. Opening a directory of version 1 rewrites its `identity` before anything else is written. Backups of both versions open.

**Cost.** One start of this release makes earlier ones refuse the directory. Data that only 0.2.0 has written still has version 1.

**Test.** `a_start_rewrites_an_identity_that_is_overwritten_or_has_an_earlier_or_flipped_version`.
