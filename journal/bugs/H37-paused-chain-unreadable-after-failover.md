# H37: a paused chain is unreadable after a failover

**Found by** an independent tester, a model, with `api/closed_chain_unreadable_after_restart.mjs`.

Every read of a new sequencer waited for the certificate of its last inherited epoch, which a paused chain never gets. While the hub refuses the chain,
a read now catches up with the aggregator's height instead. No earlier sequencer can have acknowledged more.

**Cost.** Such a read takes at least 100 ms, and needs the aggregator. **Test.** `refusals::a_paused_chain_answers_about_certified_history_after_a_failover`.
