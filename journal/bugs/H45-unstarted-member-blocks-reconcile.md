# H45: a closed member that never started kept `reconcile` incomplete

**Found by** an independent tester, a model (`audit/unstarted_member_blocks_reconcile.py`).

**Cause.** No replica can export that chain, and `reconcile` demanded an export of each. Skipping every closed chain would call an unaudited one balanced, as in A7.

**Fix.** `export --all-chains` already leaves a `.pending` file with each skipped chain's height, from a verified status. An admitted chain's first header is empty. So if that height is 0, and no such
file has a higher one, a closed member holds and has credited nothing. Exits to it count as in flight.

The file is no proof, but neither does an export prove that it ends at the latest epoch. A credit from that chain still makes the result `incomplete`.
Writing an export without epochs was rejected: it needs the chain's token authority, which only its replicas serve.

**Not covered.** A chain of the genesis, whose allocations need an audit, and a chain that runs other software.

**Test.** `a_closed_member_without_an_epoch_needs_no_export`, which failed without the fix.
