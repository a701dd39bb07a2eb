# H130: the archive lacks a lost chain's last certified epochs

**Found by** the design of the log archive. An independent tester, which was a model, measured it.

**Symptom.** A chain under load lost its three replicas, and the archiver died too. `rebuild` failed with `BACKUP_INVALID`, so the whole network had to go back.

| Failed rebuilds | Before | Now, one run |
|---|---|---|
| The archiver is killed 0.2 s after the chain | 14 of 14 | 0 of 7 |
| Every host stops at once, the archiver's included | 19 of 21, with 1 to 18 epochs lacking | 7 of 7, with one epoch lacking in the five that were read |

**Cause.** The archiver held up to a second of entries in memory, and no certificate waits for it.

**Fix, of the first part.** Every 100 ms it also uploads the chains' new entries under `recent/`, without a read-back. A reader appends those to a copy, and a restarted archiver adopts them into its first log object.
Ten log objects a second would have been simpler. But their numbers measure age, and a recovery would read ten times as many.

**Cost.** Up to ten more uploads and deletions a second, and the chains' entries are uploaded twice. They get at most a quarter of the measured link, and the busiest chains go without beyond that.

**Why the rest stays open.** An epoch is certified some tens of milliseconds after it is applied, which is less than an upload to another site takes. For a busy chain there is thus nearly always a certified epoch whose only copies are on its three disks
and in the memory of processes. If those go at once, nothing can rebuild it: checkers keep no witnesses, and a witness lacks the wallets' operations. So either the certificate waits for the store, or the loss is possible.
Waiting would add an upload to every transfer, and stop all settlement whenever the archiver or the store fails. Waiting only while they are healthy keeps the added latency, and breaks the promise that no node waits for them.
It was not built. With the archiver at another site, as the manual advises, the loss needs two sites to fail within the window; rebuilds with a surviving archiver failed in 0 of 21.

**Test.** `the_last_entries_of_a_lost_chain_outlive_the_archiver`, and `recovery/archive_lacks_last_certified_epoch.py --archiver-restart`. Without that option the script is an expected failure.
