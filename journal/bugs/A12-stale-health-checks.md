# Waits used health checks of any age

**Found by** an independent tester, a model, with `deployment/wait_succeeds_while_stopped.py` and `deployment/stale_health_check.py`.

**Symptom.** While one relayer was paused, `deploy wait` exited 0 although two of three hosts had been dead for 30 s. `deploy apply`
restarted a host beside one that had been dead for 15 s, which stopped settlement.

**Cause.** `wait_for_nodes` never checked a node again once it had been ready.

**Fix.** It still repeats only the checks that have failed, but returns only after a check of all nodes in which each is ready. Every wait
of `deploy wait` and `deploy apply` uses that function. The other waits that drop finished items, those of `deploy init` and `accept-loss`,
wait for facts that stay true.

**Cost.** A wait whose first check fails takes one more check, which is at least 1 s.

**Test.** `a_wait_for_one_unreachable_node_notices_a_host_that_dies_meanwhile`, in the simulation. Its first version paused the node, and
failed also with the fix: the simulated supervisor restarts a paused process.
