# H89: after a failover, transfers in flight waited for a whole backlog

**Found by** an independent tester, a model, with `delivery/failover_queues_transfer_behind_backlog.py`: they took 54 s instead of 1 s.

**Cause.** Since [S9](S9-resubscriptions-fill-outbox.md), a source sent no recent exit ahead of a backlog twice within a period of 2.5 s, so a new sequencer did not get what had gone to the old one.

**Fix.** The period now starts with a repetition. The first new subscription gets the recent exits again, and further ones within 2.5 s do not, which keeps S9's bound.
The slowest transfer then took 1.6 s.

**Not covered:** a failover within 2.5 s of another or of a change of policy, and exits that were certified more than 2.5 s before the new subscription.

**Test.** `a_successor_gets_the_fresh_exits_that_went_to_the_previous_sequencer`, which failed without the fix.

## Again, after pushed delivery

**Found by** another tester, a model, with `delivery/slow_failover_queues_transfer_behind_backlog.py`: 60 s after a failover of 4 s, with spare CPU.

**Cause.** After 2.5 s an exit counts as backlog, and a backlog went strictly oldest first.

**Fix.** Every fourth look-up of a backlog, and the first after a loss, takes its latest range. A backlog keeps a range for each 5 s, so that this is short. The transfer then took 5.1 s.
Turns between new and released ranges would have missed a backlog that a stopped destination has caused.

**Cost.** The oldest exits of a backlog get three quarters of its look-ups. A delayed exit still waits at the destination for the backlog's 8,192 exits in flight, at the source's quota.

**Test.** `exit_that_a_slow_failover_has_delayed_does_not_wait_for_an_older_backlog`.
