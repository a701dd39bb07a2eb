# One wrong clock let a discarded history win

**Found by** an independent tester, a model, with `recovery/sibling_history_wrong_clock.py`.

**Symptom.** After an upgrade or a recovery, and then a recovery from an earlier backup, original disks returned. With one clock off by an hour, two of them ran and gave receipts.
With `--one-disk`, the status named the two current replicas as discarded.

**Cause.** [The fix of L23](L23-sibling-history.md) ordered siblings by each replica's wall clock.

**Fix.** An irrevocable history stores fingerprints of the aggregator's last 16 keys, from its node's registry, whenever it appends under a new one. Each recovery adds a key, so a history
discards a sibling whose last key it knows as retired. If neither does, no replica passes the gate, and the status names none.

**Rejected.** The loss's registry version: a recovery from an old `deployment` can have the lower one. No order at all: one returned disk would then stop its group.

**Cost.** Up to 132 bytes in a history. After two recoveries from copies of `deployment` that lack each other's key, one returned disk keeps its peers from restarting until it is moved away.

**Tests.** `clocks_that_step_back_do_not_reverse_the_order_of_two_recoveries` and `two_recoveries_whose_keys_have_no_order_stop_the_group_and_name_no_replica`.

**Open.** A review suspected that a follower's stale registry misorders siblings, and `known_issue_l27_a_follower_with_a_stale_registry_stops_an_earlier_sibling` confirms it for `decide_history`. No script has shown it.
A follower that appends the first irrevocable entry before it learns the recovery's key, and then stops, stores the previous key as its last. With a current `deployment` that is the sibling's last key, so the
group stops. With an older one, the sibling has retired it, and two of its disks run. That report equals the one of a group that lost two disks before a recovery, which is rightly discarded.
A fix needs the key of each irrevocable entry from the state machine instead of the registry, and was not built.
