# Planned restarts

**Problem.** At 300 chains and 15,000 transfers/s, each restart of one of three hosts had 1 to 2 s with a p99 of 1.3 to 1.9 s, so a [rolling upgrade](rolling-upgrades.md) missed its p99 of 1 s (H140).
The supervisor sent SIGTERM to every node at once. So 100 sequencers and perhaps the aggregator handed over in the moment in which a third of the relayers and checkers died, and a gateway closed.

**Decision.** `host run` stops its nodes in stages (`stop_plan.rs`):

| Stage | Why then |
|---|---|
| Chain replicas, one every 10 ms, within 8 s in all | Their relayer and checker still run. A relayer tells sources about a destination's new sequencer; without it they wait for a periodic notice, which takes 0.6 to 1.6 s. |
| The aggregator's replica | Each new sequencer needs its leader |
| Relayers, checkers and gateways | Sequencers prefer those of their own host and zone, and have left by now |

A devnet stops all nodes at once, because nothing else runs.

**Evidence.** The cause was inferred from the timers, and not traced: no run that fits on four cores shows the delay. With 15 chains at 500 transfers/s in a debug build, the seconds of the nine staged restarts had a p99 of
at most 0.8 s, but the small drill had been as good before. With 39 chains at 1,950 transfers/s, the four cores were saturated throughout. At 300 chains each stop takes 4.5 s.

**Not done.** A host still starts all its replicas at once. The wait for them took 6 to 26 s at 300 chains. In the small drill its 8 s were followers that were behind; the 26 s are not traced.

**At 300 chains the staged stop did not lower the drill's p99:** 2.1 s and at most 3.1 s, against 1.7 and 5.6 s before, in one run each on different machines. Seven spikes of about 5 s remain. They were not aligned with the steps, so
whether stops or starts cause them is open.
