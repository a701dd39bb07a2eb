# H5: spam stopped its destination, and a restart renewed the disk allowance

**Found by** an independent tester, a model, with `isolation/spam_stops_honest_destination.py` and `storage/restart_renews_disk_allowance.py`.

**Cause.** The [disk guard](../chain/disk-guard.md) charged all growth to the chain that grew, and kept its baseline in memory.

**Fix.** From half of its allowance on, a replica reports how many claims fit in the rest. The sequencer refuses a source that has added more than that since, so each source leaves a
share, also after a failover has reset the counts. The baseline is a file in the data directory.

**What failed.** The stored baseline alone still let the chain resume after each restart, for about 10,000 exits. By inference, the start had deleted obsolete files. A stopped replica
must now shrink by a quarter of its allowance.

**Cost.** On a low disk, an honest busy source's deliveries stop earlier than its whole destination did.

**Limit.** Growth by the chain's own funded wallets still stops the whole chain.

**Tests.** `a_source_that_fills_its_destinations_disk_stops_only_its_own_claims` failed without the fix. The restart in `a_chain_that_fills_a_followers_disk…` covers the baseline.

## It recurred

A later tester, a model, stopped the destination again with `isolation/failover_renews_spam_share.py`: in 5 of 5 runs with restarts of its sequencer, and 3 of 7 without.

| Cause | Fix |
|---|---|
| Growth is measured at flushes, so the limit lagged the disk | Claims count from when the disk becomes low, at an estimated 128 bytes each. A source stops once it has used more than is left by that estimate or by the measurement. |
| Only the sequencer's memory had the counts | They travel in the low replica's reports and their replies, and that replica stores them with its baseline |
| A restarted replica could lead before the next report, and took the whole backlog. The new test found that. | A replica asks its peers for their reports at its start |

**Cost.** A single busy source stops at half of the allowance, not three quarters. A replica on a low disk sends two messages a second, and rewrites a small file each second while claims arrive.
Each start opens two more connections.

**Limit.** While the low replica is down, its report expires, and claims are not counted against it.

**Tests.** `neither_a_failover_nor_a_restart_renews_a_stopped_sources_share` and `a_source_stops_at_half_of_the_allowance_before_any_flush`.
