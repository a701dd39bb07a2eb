# `host restore` refused the backup whose cut was accepted

**Found by** an independent tester, a model: `recovery/member_restore_refused_after_replacement.py`.

**How it showed.** After `accept-loss`, a member with the current registry got "use a later backup" on every host, and none existed.

**Cause.** Any later rotation counted as invalidating a backup, also the one by which its own cut was accepted.

**Fix.** A backup is refused only if the registry gives its cut's sequence to a later key. It came with [the recovery across a rotation](L13-rotation-invalidates-backup.md), at no further cost.

**Test.** The end of `a_running_chain_returns_to_the_cut_and_supplies_the_lost_registry_entries`, which required the wrong refusal before.
