# L206: a rehearsal took over the network's log archive

**Found by** an independent tester, which was a model.

**Symptom.** A recovery was rehearsed with a copy of `deployment`. Once the true archiver paused for 15 s, the rehearsal's one replaced its catalog, and the real recovery failed.

**Cause.** An archiver adopted any catalog of its network's id.

**Fix.** Each history of the aggregator writes to [its own branch](../replication/archive-branches.md).

**Cost.** An archiver stores nothing until the aggregator answers, and each recovery leaves its predecessor's objects in the store.

**Test.** The tests in `branch.rs`. After each of its recoveries, the simulation requires that no earlier object has changed. On real processes: `recovery/restore_drill_overwrites_archive.py`.
