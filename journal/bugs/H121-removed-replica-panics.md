# H121: a replica panics if its files are removed while it starts

**Found by** the simulation, with `--placement --seed 600405` on 241f86c.

**Symptom.** A host returned after its replica had been rebuilt elsewhere. That replica panicked in `startup.rs` with "the genesis was just read".

**Cause.** A start without tables read the chain's genesis twice, and the file was gone the second time. By the log, the host's new bundle had removed it. The replica was no longer in use.

**Fix.** The first load takes the copy that the start has checked. That also saves a read of up to millions of allocations. Later schedules differ, so the seed no longer reaches that moment, and the fix has no test of its own.
