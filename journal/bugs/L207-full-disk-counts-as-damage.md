# A full output disk gave an older cut

**Found by** an independent tester, a model, with `recovery/full_scratch_disk_counts_as_damage.py`.

**Symptom.** With too little space for a trial restore, `assemble-backup` exited 0 at an older backup's cut, and `rebuild` gave `BACKUP_INVALID`.

**Cause.** A trial runs a replica's storage, whose errors and panics all counted as damage of the source. So did a failed read of a backup or an export, and a failed `stat` hid a replica on a disk.

**Fix.** Each real file access reports an error of the operating system to `IoFailureWatch`. A trial during which one failed ends the command with `IO_ERROR`, even if it has succeeded. So do `restore` and `verify-backup`.

Typed errors through the trial would not have sufficed: the storage panics in dozens of places, and takes a failed read for a damaged block. Repeating a failed trial does not tell a disk that stays full from damage.
The watch is one counter for the process, because `lsm-tree` opens its files itself. Any such failure ends the whole command anyway.

**Cost.** A bad sector in a source now stops the command until the operator moves that file away.

**Test.** `recovery/each_io_call_fails.py` runs the real command once for each of its file accesses, and fails that one.
