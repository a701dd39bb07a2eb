# Putting the original disks back destroys their certified epochs

**Found by** an independent tester, a model, with `recovery/original_disks_put_back.py`.

**Symptom.** The operator restored and started the hosts, and put the original disks back before `accept-loss`. One replica
that had run in between then truncated both original logs.

**Cause.** The halted network still elects leaders. That replica's short log had the highest term, so the gate and Raft
preferred it.

**Fix.** The [histories](L5-discarded-history-overwrites-peers.md), whose entry also has the cost and why the checks missed
this. Two original disks continue their history, and the third replica reports `diverged` until its data is moved away. A
single original disk stops and keeps its data.

**Rejected.** No vote before `accept-loss`: that command needs leaders. Renaming the third replica's directory by itself: it
cannot tell an undone recovery from original disks that have returned by mistake.

**Tests.** `one_original_disk_keeps_its_data_and_two_continue_their_history` in `crates/replication/tests/group/histories.rs`,
and `original_disks_that_return_are_safe_only_with_the_fence_and_a_quorum_that_has_caught_up` in the model.
