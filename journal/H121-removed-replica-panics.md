# H121: a replica panics if its files are removed while it starts

**Found by** the simulation, with `--placement --seed 600405` on 241f86c. **Open.**

**Symptom.** A host returned after its replica had been rebuilt elsewhere. That replica panicked in `startup.rs` with "the genesis was just read".

**Cause.** A start without tables reads the chain's genesis twice, and the file was gone the second time. By the log, the host's new bundle had removed it. The replica was no longer in use.

No fix was built, and there is no expected failure: it was found in the last check of the release.
