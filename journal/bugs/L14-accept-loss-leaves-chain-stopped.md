# `accept-loss` left a chain stopped

**Found by** an independent tester, a model: `recovery/registry_fork_with_unreached_member.py` and `recovery/lost_store_with_surviving_replica.py`.

## A forked registry

**How it showed.** With a `deployment` that was one change old and a member that was down, `accept-loss` signed that version again. The member's chain answered `CHAIN_STOPPED` for good.

**Cause.** The membership digest had only the registry's version, so nobody noticed the fork.

**Fix.** The digest has a checksum of the entries, and a node that differs gets all of them. It adopts them if, after the fork, they rotate the aggregator's key and its own rotate neither
that nor the operator's. It logs the dropped entries, saves and restarts. The rule holds for any source: the first differing entry is signed by the operator key that the node trusts, and the lost
registry would drop the recovery's rotation. So a member returns without an `operator publish`. No registry is extended by entries that overlap it and differ.

**Rejected.** Requiring `--force` while a member is unreached, which also skips the check of the cut.

**Cost.** A changed message between nodes, and one restart of such a node.

**A gap.** A chain told a lost epoch only by its version, so it stayed stopped if the first had a dropped version that is not below the loss's. A later tester showed that
(`recovery/forked_member_never_rewinds.py`). An epoch is now also lost if the key that the loss retired has signed its stored certificate. The last step of a rewind
takes 64 epochs, so that no failover finds them without that certificate. Its test is `an_unreached_chain_discards_lost_epochs_that_all_have_the_version_of_the_loss`.

**A second gap.** Lost epochs with such a version and no stored certificate were certified instead of discarded: with `--uncertified`, that script executed a withdrawal from after the cut.
An independent tester, a model, showed it too, with `recovery/uncertified_epoch_with_lost_registry_version.py`. A first test used a credit instead, and passed without the fix.

A chain now records the version of the last loss that it has handled, before its first epoch after it. Each uncertified epoch of a chain without that record is lost.

Release 0.2.0 wrote no record, so a first version also required that the epoch's timestamp precede the acceptance. An independent tester, a model, broke that with `upgrades/upgrade_discards_committed_operation.py`:
with the aggregator's leader 20 s ahead during a recovery by 0.2.0, the upgrade discarded a paused chain's committed operation. A clock that went back had the opposite effect.
The aggregator now stores the first loss that a later release has accepted, and only from that loss on does a missing record count. No clock is involved.
That costs one row, and a field in `GetLosses`. The test is `chains_record_only_a_loss_that_a_release_after_0_2_0_has_accepted`.

Such a record was first rejected, because the aggregator could still certify a header that the chain discards. So `SubmitHeaders` now carries the version up to which the sequencer has
checked for losses, and the aggregator refuses one that has missed the last. A sequencer whose registry lacks the loss's rotation does not start.

That costs 4 bytes in each submission, one log entry for each loss, and one more call at a sequencer's start if the registry has changed since its last certificate. The tests are
`an_unreached_chain_discards_an_uncertified_epoch_that_has_the_version_of_the_loss` and `a_sequencer_that_has_missed_a_loss_gets_no_header_of_its_version_certified`.

That caused a regression, which an independent tester, a model, showed with `upgrades/upgrade_executes_voided_operation.py`: if 0.2.0 itself had forked the registry, the upgrade executed a voided withdrawal.
A node now keeps the file `dropped-entries` once it has dropped any, and only such a node compares the timestamp with a loss of 0.2.0. The test is
`a_loss_of_release_0_2_0_voids_an_epoch_of_its_version_only_after_a_registry_fork`.

**Not covered.** The entries that only the unreached node held are lost. Its chain stays stopped if they rotate the operator's or the aggregator's key.
If 0.2.0 itself forked the registry, an uncertified epoch with a dropped version is judged by its timestamp, and is kept if the leading replica never held the dropped entries.
`upgrades/upgrade_executes_voided_operation.py --restored` shows that. In one run with `--claim` too, the voided claim was not credited, and `status` reported a chain as `equivocated`.

**Test.** `an_unreached_chain_adopts_a_recovery_that_has_used_its_registry_version_again`.

## A survivor without its objects

**How it showed.** After a recovery onto an empty store, a chain with one surviving replica could not rewind, and answered `UNAVAILABLE`.

**Cause.** The survivor was kept unchecked. Its later manifest replaced the restored replicas' local history by objects that no longer existed.

**Fix.** `host restore` checks the objects of each stopped replica that it keeps, and uploads those that the backup has. If one is in neither, it fails and names the directory to move away.
It does not move it itself, because the store may only be misconfigured. The script now follows that message.

**Cost.** One read for each object of a kept replica, so the store must answer. A survivor that runs, or whose host is not restored, is not checked.

**Test.** `a_restore_refuses_a_surviving_replica_whose_objects_are_lost`.

## Why the checks missed both

The simulation runs neither `host restore` nor `accept-loss`. The tests on real processes reached every survivor, and lost the store only together with every disk.
