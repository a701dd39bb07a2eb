# H251: the example chain stayed stopped after two outages

**Found by** an independent tester, a model, with `system-tests/clients/example_chain_waits_for_earlier_outage.py`. It was a regression of [S207](S207-outflow-limit-refills-from-1970.md)'s fix, and in no release.

**Symptom.** Under an outflow limit, two withdrawals were interrupted, and repeated after 240 s and 65 s. The second got `OUTFLOW_LIMIT_REACHED` for 117 s, with 2 of 1,000 units used.

**Cause.** The aggregator remembers the lag of stale withdrawals until a timely header. The chain sealed the second withdrawal straight after the stale first one.

**Fix.** After a stale header, the chain certifies empty epochs until one is timely, and only then seals a withdrawal.

**Cost.** One more epoch for the first withdrawal after an outage.

**Test.** That script. It needs two real outages, about 7 minutes, so CI does not run it.
