# A retirement file that was newer than the backup lost swept balances

**Found by** an independent tester, a model, with `recovery/retirement_file_newer_than_backup.py`, which is also the test.

**Symptom.** An exit was credited between the backup and `export-retirement`. After a recovery to that backup, nothing could prove it, and `refund` exited 0.

**Cause.** The file omits the exits that are credited when it is written, and did not say when that was.

**Fix.** The file ends with the checkpoint after its listings. `retire-chain` refuses a backup whose cut is not later, and a file that a recovery has voided. With such a file, `refund` does what it can and exits 8.
The script now makes the new backup that the refusal asks for.

**Cost.** A second, optional frame in the file.
