# `deploy init` in an early copy of `deployment` created money

**Found by** an independent tester, a model: `deployment/init_from_early_copy.py`.

**How it showed.** After the loss of every disk, `deploy init` in a copy from before the first one restarted the network from its genesis. An old proof was credited again: 900,000 created units.

**Cause.** The new history had the same aggregator key, and a signature sufficed for a claim.

**Fix.** [Checkers confirm each claim's checkpoint](L7-claim-under-missing-checkpoint.md), so that claim halts the aggregator instead. That entry has the cost and the tests.

## The reset itself

`deployment/init_from_early_copy_resets_network.py` shows that the reset still undid settled transfers. A first look called that unfixable, because every file has the same bytes as before the first `deploy init`.

**Fix.** The files' metadata differs. `deploy generate` writes the inode number and creation time of `operator/uninitialized`, and of its directory, into that file, and `deploy init` removes it.
So at most one directory can initialize the network, and only once. A rename keeps that ability. A copy, an archive and hard links lose it, and get `CHANGE_REFUSED`.

**Cost.** An operator who generates on one machine and initializes on another passes `--force`. So does one who initializes a directory of 0.2.0 or earlier, whose marker is empty. A first version accepted those,
and an independent tester, a model, reset a network with one (`deployment/init_from_unused_original.py --previous`).

**Test.** `only_the_generated_directory_initializes_its_network`.

**Open.** The rollback of a file system's or a machine's snapshot restores the inodes too; the script with `--snapshot` is the expected failure. Every input of the command is then as before the first init,
which must succeed, so no check can refuse it. The same holds for an original that was left unused after `--force` in a copy, which is that tester's script without options.

| Rejected | Why |
|---|---|
| A marker in the operator's home directory | Any other machine lacks it |
| A marker in the hosts' bundles, or a look at the object store | The first is lost with their disks, and the second is optional and empty for a young network |
| A random aggregator key at init | Wallets and clients know only the network id, so they would accept the reset network all the same |
| A random network id at init | It would make the reset another network, also after a snapshot. But `deploy generate` prints the id, and each bundle, record and certificate is signed for it, so the hosts could not start before the init. |

## The marker expires

The clock is the one input that differs between a first start and a reset, so a marker that is over 6 hours old now needs `--force` too. This was first rejected because it refuses a late first start and allows an early reset.
But a late start costs one flag, and a network that loses every disk in its first hours has little to lose. Both open cases remain within that time, which is what their scripts show.

## Why the two open cases have no complete fix

Compare two runs of `deploy init`. In the first, the network has never run. In the second it has, and then every host was rebuilt from the generated bundles, and the operator's directory is the snapshot or the unused original.
Each file, inode and process that the command can reach is the same in both, and only the clock differs, which a late first start changes as well. The first must succeed, so the second does.
Three designs leave that argument, and each was worked through:

| Design | Result |
|---|---|
| No `--force`, so that only the original can ever initialize | It closes the second case, but not the snapshot. A network could then never start from a file system without stable inode numbers, or be generated offline and initialized elsewhere. |
| A command that hands the marker over, and removes it from the original | The receiving side is a copy of an archive, which can be unpacked twice. It is `--force` after deleting the original. |
| The hosts draw the network id at init | It turns both resets into another network. But releases 0.1.0 and 0.2.0 promise the id that `deploy generate` prints, and it is the hash of the genesis that every record and wallet is bound to. |

What is left is state outside the operator's machines, and the protocol uses that: the first old proof that a client or member shows halts the reset network.
