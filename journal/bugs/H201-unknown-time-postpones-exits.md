# H201, H206: an exit with a deadline waited for the budget of returns

**Found by** an independent tester, a model, with `delivery/deadline_backlog_uses_return_budget.py`: after a stall of 12 s, a quarter of 300,000 payments expired.
At the fixed cadence such an exit missed its slot, and its claim got `UNAVAILABLE` (`fixed_cadence_postpones_deadline.py`, `deadline_postponed_at_fixed_cadence.py`).

**Cause.** Without a time that was confirmed within 5 s, the destination postponed the exit as if its budget of returns were used up. Only operations renewed that time.

**Fix.** The delivery waits in the sequencer, which renews the time and tries again whenever it has changed. The bundle's other exits are claimed at once, or staggered deadlines could hold it
until all have passed. A manual claim renews the time first. The 300,000 payments were then credited 2 s after the stall.

**Cost.** A stalled destination keeps up to a window of verified exits for each source.

**Tests.** `deadlines.rs` in the simulation.
