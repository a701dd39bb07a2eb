# H10: a network does not recover from an overload while clients retry

**Found by** an independent tester, a model, with `stress/overload_recovery.py`. **Open.**

After 60 s at 1.4 times its capacity, a network on one core settled a fraction of that. Each gateway got 0.03 cores beside 90 replicas, and leaders handed over for lack of gateways.
With the gateways on another core, that took 3 times the capacity, for a cause that is not traced.

**Attempt.** A deterministic case was sought in the simulation. Every gateway ran for 4 to 1,000 ms after each pause of 1.1 to 11 s, for two minutes, in 30 combinations. No leader changed.
The simulation has no shared CPU, so it cannot show the lost throughput either. The script needs cores of its own, so CI has no case of this bug, and no fix was tried.
