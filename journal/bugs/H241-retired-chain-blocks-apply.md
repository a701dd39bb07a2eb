# H241: a retired chain blocked `deploy wait` and `deploy apply`

**Found by** an independent tester, which was a model.

**Symptom.** After a recovery from a backup that omits a retired chain, as the default one does, its replicas stayed `uninitialized`. `deploy wait` and every `deploy apply` then failed for good. Stopping them, which the manual allows, did the same.

**Cause.** The checks of health, moves and upgrades waited for every replica in the bundles.

**Fix.** The replicas of a retired chain count as ready while none answers with a log. Empty ones move without a copy. A stopped one may have data, so it must run before it moves. Ignoring every retired chain
would have been simpler, but a move could then delete history that is still served.

**Cost.** One more round of status calls in each check of a retired chain.

**Test.** The end-to-end test of a chain that is gone, and `deployment/retired_chain_blocks_apply.py`.
