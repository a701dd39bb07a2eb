# After a recovery, new payments got other payments' statement ids

**Found by** an independent tester, a model, with `recovery/statement_entry_id_reused.py`, which is also the test.

**Symptom.** An importer that skips a known `AcctSvcrRef` skipped new payments.

**Cause.** An entry's id is its height and index, and a recovery uses heights again.

**Fix.** `GetStatement` names the cut of the network's first recovery. The id of an entry that is booked later ends with 48 bits of a hash of its payment and time.
A hash in every id would have been simpler, but every importer would then have booked the entries of an overlapping period twice after the upgrade.

**Cost.** Once the aggregator's key has rotated, a statement needs the aggregator. On a network that has had a recovery already, the ids of the entries since then change once.
