# `deploy init` in an early copy of `deployment` created money

**Found by** an independent tester, a model: `leads/init_from_early_copy.py`.

**How it showed.** After the loss of every disk, `deploy init` in a copy from before the first one restarted the network from its genesis. An old proof was credited again: 900,000 created units.

**Cause.** The new history had the same aggregator key, and a signature sufficed for a claim.

**Fix.** [Checkers confirm each claim's checkpoint](L7-claim-under-missing-checkpoint.md), so that claim halts the aggregator instead. That entry has the cost and the tests.

## The reset itself

`leads/init_from_early_copy_resets_network.py` shows that the reset still undid settled transfers. A first look called that unfixable, because every file has the same bytes as before the first `deploy init`.

**Fix.** The files' metadata differs. `deploy generate` writes the inode number and creation time of `operator/uninitialized`, and of its directory, into that file, and `deploy init` removes it.
So at most one directory can initialize the network, and only once. A rename keeps that ability. A copy, an archive and hard links lose it, and get `CHANGE_REFUSED`.

**Cost.** An operator who generates on one machine and initializes on another passes `--force`. So does one who initializes a directory of 0.2.0 or earlier, whose marker is empty. A first version accepted those,
and an independent tester, a model, reset a network with one (`leads/init_from_unused_original.py --previous`).

**Test.** `only_the_generated_directory_initializes_its_network`.

**Open.** The rollback of a file system's or a machine's snapshot restores the inodes too; the script with `--snapshot` is the expected failure. Every input of the command is then as before the first init,
which must succeed, so no check can refuse it. The same holds for an original that was left unused after `--force` in a copy, which is that tester's script without options.

| Rejected | Why |
|---|---|
| A marker in the operator's home directory | Any other machine lacks it |
| A marker in the hosts' bundles, or a look at the object store | The first is lost with their disks, and the second is optional and empty for a young network |
| A maximum age of the genesis | It refuses a late first start, and allows an early reset |
| A random aggregator key at init | Wallets and clients know only the network id, so they would accept the reset network all the same |
| A random network id at init | It would make the reset another network, also after a snapshot. But `deploy generate` prints the id, and each bundle, record and certificate is signed for it, so the hosts could not start before the init. |
