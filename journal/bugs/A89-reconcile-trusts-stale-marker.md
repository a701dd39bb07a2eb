# A89: `reconcile` balanced without the export of a chain that had run

**Found by** an independent tester, a model, with `audit/reconcile_trusts_stale_marker.py`. [The fix of H45](H45-unstarted-member-blocks-reconcile.md) had caused it.

**Symptom.** A directory kept a member's `.pending` file with height 0. The member then credited, minted and was closed. `reconcile` said `balanced`, and called its credit `in_flight`.

**Cause.** The file did not say when the height was 0.

**Fix.** It holds the registry version of that status, and stands in for an export only if the chain has been closed since. That is the rule for a closed chain's audit state too. It costs nothing.

**Test.** `a_closed_member_without_an_epoch_needs_no_export`. The script fails without the fix.
