# S207: a lying chain escaped its outflow limit

**Found by** an independent tester, a model, with `system-tests/isolation/outflow_limit_refills_from_1970.py`.

**Symptom.** A member withdrew 50,000 in seconds under a binding limit with a capacity of 1,000.

**Cause.** A limit refills by header time, which had only an upper bound, and a first header is dated 1970.

**Fix and cost.** The aggregator [bounds how fast a limited chain's timestamps catch up](../protocol/outflow-limits-in-checkpoint-time.md).

**Tests.** That script; `outflow_in_any_period_of_checkpoint_time_is_bounded_whatever_timestamps_a_chain_chooses` and its neighbours; and `an_honest_chain_with_an_outflow_limit_never_waits_for_its_timestamps` in the simulation.
