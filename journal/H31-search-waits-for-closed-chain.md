# H31: a search waits for a closed chain

**Found by** an independent tester, a model. **Open**, with no fix attempted. `hub/search_waits_for_closed_chain.py` is its expected failure.

Each search takes 2 s if a closed chain's replicas are gone. The fix of A20 caused it: the gateway asks closed chains too, and keeps no record of a failure.
That fix is kept, because a closed source's settled transfers used to vanish from searches.
