# L204: the example chain stranded its returns

**Found by** a tester, which was a model.

**How it showed.** An exit that had expired was neither credited nor repaid.

**Cause.** No relayer reaches the example chain, and it never submitted a return's proof. It stored that proof under the sender's transfer id, where it could also replace the proof of one of its own withdrawals.

**Fix.** Returns have their own queue. After each epoch the chain claims up to 32 bundles of them, and keeps those that fail.

**Cost.** After a restart it claims every earlier return once more, the newest first.

**Test.** `delivery/example_chain_strands_return.py`. No test covers the colliding id.
