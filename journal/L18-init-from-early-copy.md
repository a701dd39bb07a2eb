# `deploy init` in an early copy of `deployment` created money

**Found by** an independent tester, a model: `leads/init_from_early_copy.py`.

**How it showed.** After the loss of every disk, `deploy init` in a copy from before the first one restarted the network from its genesis. An old proof was credited again: 900,000 created units.

**Cause.** The new history had the same aggregator key, and a signature sufficed for a claim.

**Fix.** [Checkers confirm each claim's checkpoint](L7-claim-under-missing-checkpoint.md), so that claim halts the aggregator instead. That entry has the cost and the tests.

**No fix is possible for the reset itself.** With that copy and empty disks, every file and node is exactly as before the first `deploy init`, which must succeed.

Three partial guards were rejected. A marker in the operator's home directory is missing on any other machine. One in the hosts' bundles is lost with their disks.
A maximum age of the genesis refuses a late first start, and allows an early reset.
