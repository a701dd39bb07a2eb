# One 503 from the store gave an older cut

**Found by** an independent tester, a model, with `recovery/unavailable_archive_object_truncates_log.py`.

**Symptom.** While the store answered 503 for one log object, `assemble-backup` exited 0 at an older cut with `lost_ms: 0`. `extract-chain` wrote a short log without a word, and `rebuild` then gave `BACKUP_INVALID`.

**Cause.** The reader took any error for damage while another object could be read, because a store may answer for a lost object with errors for ever. `lost_ms` ignored the cut that the archiver had recorded.

**Fix.** Only a missing object or a failed checksum is damage. Any other error fails the command with `NOT_READY`, and names the object. For one that never comes back, the operator passes `--skip-unreadable-objects`.
`lost_ms` counts from the newest cut that the archive or a backup's manifest records. If damage costs more than a second, the backup is written and the command exits 8, as `extract-chain` does after any damage.

**Cost.** A recovery waits for the store's outage, or for the operator's decision.

**Test.** `no_failed_request_shortens_what_is_read_from_the_archive` fails the Nth read, and every later one of that object, for each N.
