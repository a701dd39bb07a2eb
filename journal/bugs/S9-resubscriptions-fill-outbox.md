# S9: one chain's resubscriptions delayed other chains

**Found by** an independent tester, a model, with `isolation/resubscriptions_delay_other_chain.py`.

A paused chain was sent 12,000 exits a second while it set its policy 80 times a second, and the source's transfers to another chain took 8 to 12 s. Each policy version renewed the
subscription with a whole window, and the source then queued its last 2.5 s of exits again, charged to nobody, in the outbox that all destinations of a relayer share.

**Fix.** A source remembers for 2.5 s what it has sent ahead of a destination's backlog, across subscriptions. An honest chain also keeps its credit accounting across policies.
The slowest transfer then took 0.1 s.

**Cost.** After a failover during a backlog, exits that were in flight ahead of it could wait for the backlog, until [H89](H89-failover-queues-transfers-behind-backlog.md).

**Test.** `resubscriptions_get_each_recent_exit_at_most_twice`, which failed without the fix.
