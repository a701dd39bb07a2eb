# H121: a replica panics if its files are removed while it starts

**Found by** the simulation, with `--placement --seed 600405` on 241f86c.

**Symptom.** A host returned after its replica had been rebuilt elsewhere. That replica panicked in `startup.rs` with "the genesis was just read".

**Cause.** A start without tables read the chain's genesis twice, and the file was gone the second time. By the log, the host's new bundle had removed it. The replica was no longer in use.

**Fix.** The first load takes the copy that the start has checked. That also saves a read of up to millions of allocations. Later schedules differ, so the seed no longer reaches that moment.

**Test.** `a_replica_whose_genesis_is_removed_while_it_starts_does_not_panic` removes the file at each of 20 moments of a start.
