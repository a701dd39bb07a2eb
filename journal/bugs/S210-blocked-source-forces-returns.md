# S210: a blocked source forced 2,000 returns a second

**Found by** an independent tester, a model, with `isolation/blocked_source_forces_returns.py`: 20,000 claims and exits in 10 s, at no cost to the sender.

**Cause.** A manual claim returns a blocked source's exit, within the same budget as any other.

**Fix.** Blocked sources, and refused exits of epochs over quota, share a budget of 50 returns a second.

**Why not none.** The script first expected no return at all. Then the users of a blocked chain could never get their money back. It now expects that bound.

**Cost.** A blocked chain's withdrawal of 1,000 outputs takes about 20 s to return.

**Test.** `a_blocked_source_gets_50_returns_a_second_for_its_own_claims` in the simulation.
