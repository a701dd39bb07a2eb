# A policy that accepted no token stopped automatic returns

**Found by** an independent tester, a model, with `clients/refusing_last_token_stops_returns.py`, which is also a test.

**Symptom.** After `policy set --refuse` of a chain's last token, a returnable payment stayed certified past its deadline.

**Cause.** [A202's fix](A202-rebuild-returns-waiting-exits.md) took every empty list of tokens for the policy that a rebuild from exports leaves.

**Fix.** The fence of such a rebuild marks its policy as `is_placeholder`, and the chain stores that version. Only that policy holds returnable exits. The mark survives a recovery, and ends with the authority's next update.

**Cost.** One table, and a field of `VersionedPolicy` that is not serialized. A chain that an earlier release has rebuilt has no mark, and returns exits as it did under that release.

**Test.** `only_a_rebuild_from_exports_leaves_a_placeholder_policy`.
