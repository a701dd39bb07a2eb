# H87: the repair of a replica on a low disk stopped its chain

**Found by** an independent tester, a model, with `storage/repair_on_low_disk_stops_chain.py`. After one follower had lost its data and regained it, the chain answered
`CHAIN_STOPPED` until space was freed, although it had not grown.

**Cause.** The [disk guard](../chain/disk-guard.md) took its baseline while the replica was empty, and counted the copy as growth. Since [H5](H5-spam-stops-destination.md) a restart keeps that baseline.

**Fix.** A replica keeps no new baseline until it is intact and has applied what it lacked at its start, and a repair of its tables or archive drops the old one.
A plain restart still renews nothing. Renewing at every snapshot was rejected: a flood that leaves a follower behind would renew its own allowance.

**Cost.** Each repair allows the chain one more eighth of what is available. While a replica catches up without a baseline, only the rule for two exhausted disks guards it.

**Test.** `the_repair_of_a_replica_on_a_low_disk_does_not_stop_its_chain`, which failed without the fix.
