# S9: one chain's resubscriptions delay other chains

**Found by** an independent tester, a model. **Open**, with no fix attempted. `hub/resubscriptions_fill_shared_outbox.py` is its expected failure.

A paused chain was sent 12,000 exits a second while it set its policy 80 times a second, and the source's transfers to another chain took 8 to 12 s. By the code, each resubscription queues
about 3 MB, charged to nobody, in the outbox that all destinations of a relayer share.
