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

**Not covered.** The entries that only the unreached node held are lost. Its chain stays stopped if they rotate the operator's or the aggregator's key, or if its first epoch after the cut
has a dropped version that is not below the loss's. A later tester showed the second case (`leads/forked_member_never_rewinds.py`), and it is still open: a chain tells a lost epoch only by its version.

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
