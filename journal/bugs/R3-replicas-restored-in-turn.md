# A chain whose replicas were restored in turn halts one epoch short

**Found by** one failure of an end-to-end test. Only the test was changed then, and the [cause was inferred](../testing/flaky-tests.md).

**Reproduced** on the real replication code under the simulated host, not on separate processes. Replicas 0 and 1 commit
entries that replica 2 lacks. Replica 1 is restored and passes its gate, and replica 0 is restored before it has caught up.
The group continues without those entries. Whether the original failure took these steps cannot be told.

**Cause.** Both copies of the entries were moved away. No rule of the group can bring them back: see
[R22](R22-second-lost-disk.md).

**What was a bug.** The entries were still in the directory that the operator had moved away, but putting it back
truncated them, because the group had continued in a higher term.

**Fix.** A disk counts towards a [history's](L5-discarded-history-overwrites-peers.md) quorum only once it has caught up.
The second restore therefore starts a new history. The original directory then keeps its entries, and the group continues
from it once the other two are moved away.

**Test.** `entries_that_two_restores_in_turn_have_lost_stay_on_an_original_disk` in
`crates/replication/tests/group/histories.rs`.
