# H45: a closed member that never started keeps `reconcile` incomplete

**Found by** an independent tester, a model. **Open**, with no fix attempted. `cli/unstarted_member_blocks_reconcile.py` is its expected failure.

No replica can export that chain, and `reconcile` works offline, so it has no evidence that the chain's height is 0. Skipping every closed chain would call an unaudited one
balanced, as in A7. A fix needs a new kind of export: the chain's header under a checkpoint from after its closure.
