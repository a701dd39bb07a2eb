# H88: a sequencer whose links lost large packets kept leading

**Found by** an independent tester, a model, with `replication/sustained_link_faults.py`. While packets above 1,200 bytes to the sequencer were dropped, or those to its
checkers or relayers, large transfers did not settle until the fault ended.

**Cause.** The probes of gateways, relayers and checkers carried one byte. [H2](H2-stalled-reads-and-lost-appends.md) had padded only the probe between replicas.

**Fix.** Each probe and its answer carry 10 KiB. The slowest transfers of the three variants then took 9.9, 2.9 and 3.7 s, in one run each of a debug build on a busy machine.

**Cost,** by calculation: about 10 KiB/s for each sequencer. **Not covered:** such a loss only between a chain and the aggregator, or towards only some relayers.

**Test.** `a_leader_whose_links_lose_only_messages_above_its_appends_hands_over`, which failed without the fix.
