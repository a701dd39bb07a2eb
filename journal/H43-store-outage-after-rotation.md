# H43: store outage after rotation

**Found by** an independent tester, a model. **Open.** Its expected failures: `leads/resumed_chain_needs_store.py`, `leads/retired_claim_stalls_chain_without_store.py`.

After a rotation of the aggregator's key, an object store outage stops a chain that claims an old exit or resumes after a long pause. A rotation during the outage can stop every chain with a claim in flight.

**Cause,** by reading. The leaves of a retirement proof are read from the store.
