# H31: a search waits for a closed chain

**Found by** an independent tester, a model, with `api/search_waits_for_closed_chain.py`.

Each search took 2 s if a closed chain's replicas were gone, because A20's fix kept no record of a timeout. A gateway now probes such a chain in the background,
and searches name it in `unanswered_chains` at once until it answers or is reopened. Searches before the first timeout still wait.

**Test.** `wire::searches_skip_a_silent_closed_chain_until_it_answers_a_probe`.
