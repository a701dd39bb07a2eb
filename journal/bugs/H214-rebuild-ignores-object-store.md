# `rebuild` called an object missing that the store had

**Found by** an independent tester, a model, with `recovery/rebuild_ignores_object_store.py`, which is also the test.

**Symptom.** A disk that was ahead of a recovery's cut was refused with `BACKUP_INVALID`, once its epochs at the cut had moved to the object store.

**Cause.** The trial that rewinds a copy to the certified header read objects only beside its scratch file.

**Fix.** It reads them from every `--backup`, and then from the chain's store. So does `assemble-backup`, unless it runs `--without-archive`. A store that does not answer gives `NOT_READY`.

**Cost.** None.
