# Full disks end the aggregator's processes

**Found by** an independent tester, a model, with `storage/aggregator_disks_fill.py`. With all three disks full for 60 s, each replica panics in the log's writer, and its
supervisor restarts it. Transfers resumed with exact balances 15.6 s after space returned, and after 6.8 s in a later run.

**Not changed.** A replica exits when a write fails, as `docs/operations.md` says, and its message names the directory and the cause. Retrying the write was considered, and not built:
nothing commits on three full disks either way, and with one, it would replace a replica that is cleanly down by one that answers pings but makes no progress.
The [chains' guard](../chain/disk-guard.md) stops chains before they take the space of an aggregator on their disk.

A third run resumed after 7.2 s, again with exact balances. A retry in the log's writer alone would only move the exit, because a flush of the tables and an append to the archive stop the
process in the same way. Its expected failure is that script with `--no-exits`.
