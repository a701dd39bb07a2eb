# H5: spam stopped its destination, and a restart renewed the disk allowance

**Found by** an independent tester, a model, with `stress/spam_stops_honest_destination.py` and `stress/restart_renews_disk_allowance.py`.

**Cause.** The [disk guard](disk-guard.md) charged all growth to the chain that grew, and kept its baseline in memory.

**Fix.** From half of its allowance on, a replica reports how many claims fit in the rest. The sequencer refuses a source that has added more than that since, so each source leaves a
share, also after a failover has reset the counts. The baseline is a file in the data directory.

**What failed.** The stored baseline alone still let the chain resume after each restart, for about 10,000 exits. By inference, the start had deleted obsolete files. A stopped replica
must now shrink by a quarter of its allowance.

**Cost.** On a low disk, an honest busy source's deliveries stop earlier than its whole destination did.

**Limit.** Growth by the chain's own funded wallets still stops the whole chain.

**Tests.** `a_source_that_fills_its_destinations_disk_stops_only_its_own_claims` failed without the fix. The restart in `a_chain_that_fills_a_followers_disk…` covers the baseline.
