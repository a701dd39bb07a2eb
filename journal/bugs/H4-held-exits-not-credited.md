# H4: held exits were not credited once allowed

**Found by** independent testers, which were models, with `delivery/held_exit_behind_gaps.py`, `delivery/lowered_minimum_backlog.py` and `delivery/policy_changes_starve_held_exit.py`.

**Cause.** A held exit lies before the cursor, where only the sweep looked: 12 to 23 gaps a round, one source after the other. Each policy change restarted the subscriber and its
first rescan's timer. The survey started at the cursor, so `status` stayed healthy.

**Fix.** A [full scan](../../docs/delivery.md#held-exits) for each source. A source reports how far it has examined a rescan, with the credit that its bundles have left, so the
destination can tell that it has received them all. A change during a scan queues another instead of restarting it. The subscriber outlives a policy, and the sweep changes source each round.

The new `delivery/survey_before_cursor.py` was to have a control with the exit after the cursor. That failed on the old build too: the survey skipped a range that the source had filtered
under an earlier policy. A source now reports such a range only while a subscription has that filter.

| Rejected | Why |
|---|---|
| Lower the cursor to the first gap | The subscription would send every claimed exit since then again |
| Sweep faster, without progress reports | A source answers only part of a round, so the sweep would either skip gaps or never end |

**Cost.** Each new sequencer, policy version and token listing costs one look-up for each open gap, within the sources' 10% for rescans. Node protocol 3 has a flag, a message and a service more.

**Limit.** A relayer that reports false progress leaves those gaps to the slow sweep, and hides them from `status`.

**Measured,** on a debug build: the exit behind 10,000 gaps took 1.5 s instead of over 90 s, and the script with 10,000 held exits finished in 29 s; before, 60 s credited a third of them.

**Tests.** `held_exits.rs` in the relayer's tests. Three of them failed with full scans disabled. The one about another source's gaps passes with either the scan or the sweep's rotation.
