# Two disks from between two recoveries ran a discarded history

**Found by** an independent tester, a model, with `recovery/original_disks_of_sibling_history.py`.

**Symptom.** After two recoveries from one backup, two disks of the first returned. They served 20 voided credits and gave new receipts.

**Cause.** An irrevocable [history](L5-discarded-history-overwrites-peers.md) discarded only its ancestors, and these two were siblings.

**Fix.** The irrevocable mark has the wall clock's time. Of two irrevocable histories with a common ancestor, the later discards the earlier.

**Rejected.** Ordering by registry version, which two recoveries from one copy of `deployment` share. Ordering unrelated histories too: a [reset](L18-init-from-early-copy.md) would discard the original disks.

**Cost.** 8 bytes in each history. A clock that is wrong by more than the time between the recoveries reverses the order. That was [L27](L27-clock-orders-sibling-histories.md), whose fix replaced the clock.

**Test.** `two_disks_from_between_two_recoveries_with_one_backup_stop`.
