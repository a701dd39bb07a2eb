# S11: colliding exits make FindWallet fail

**Found by** an independent tester, a model. **Open**, with no fix attempted. `known/find_wallet_collision_flood.py` is its expected failure.

After 65,000 exits to an address with the same index tag, the source is unanswered on every call with `include_incoming`, and is missing from `chains`. The fix of A9 caused it: reaching
`MAX_COLLISIONS` fails the chain's whole answer. That fix is kept, because one such exit used to hide a transfer from an answer that looked complete.
