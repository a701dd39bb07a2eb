# An aggregator leader without checkers kept leading

**Found by** an independent tester, a model, with `delivery/checkers_cut_from_aggregator_leader.py`.

**Symptom.** While only the leader could not reach the checkers, no claim was certified.

**Cause.** The fix of [L7](L7-claim-under-missing-checkpoint.md) made checkers call the leader, but the leader's test still probed only chains and gateways.

**Fix.** It also probes the threshold of checkers, as a sequencer does. That costs as many pings a second.

**Test.** `an_aggregator_leader_that_alone_cannot_reach_the_checkers_hands_over`.
