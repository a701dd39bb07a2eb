# H10: a network does not recover from an overload while clients retry

**Found by** an independent tester, a model, with `isolation/overload_recovery.py`. **Open.**

After 60 s at 1.4 times its capacity, a network on one core settled a fraction of that. Each gateway got 0.03 cores beside 90 replicas, and leaders handed over for lack of gateways.
With the gateways on another core, that took 3 times the capacity, for a cause that is not traced.

**The handovers, in the simulation.** It has no shared CPU, so it cannot show the lost throughput. Pauses of the gateways of a fixed length, from 1.1 to 11 s, moved no leader.
Irregular ones do, although they affect all replicas equally: a peer's probe passes in a moment in which the gateways run, and the leader's probes before and after it fail.

| All gateways | Sampled changes of the aggregator's leader | Of a sequencer |
|---|---|---|
| Run for 2 to 60 ms after each of 60 pauses of 0.4 to 1.5 s | 0 | 0 |
| The same, with 0.75 to 3 s | 2 | 0 |
| With 1.5 to 6 s | 15 | 0 |
| With 3 to 12 s | 30 | 2 |
| Receive 2 bytes a millisecond on each connection, for 2 minutes | 46 | 7 |

**Attempt.** In `watch_symptoms`, a leader that misses only gateways repeated the comparison with its peers and its own test once more before it handed over. The aggregator's count fell to 0 in
the last four rows, and the other tests of `sick_leaders.rs` passed. It is not included: it came too late for a test on real processes, delays a needed handover by a probe, and leaves the
lost throughput, which one run showed without any handover of the aggregator. It is the next thing to try.

**Test.** `starved_gateways_move_no_leader` is the fourth row, and passes with [probes on a symptom](../replication/probes-on-a-symptom.md). The lost throughput has only the script, which needs cores of its own.
