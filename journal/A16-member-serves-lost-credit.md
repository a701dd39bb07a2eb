# A chain that was cut off during a recovery serves a lost credit

An independent tester, a model, showed it on 71e131e with `known/member_serves_lost_credits.py`. A member's hosts were partitioned until
`accept-loss` had returned. For up to 1 s afterwards, `IsClaimed`, `ListHistory` and `Claim` showed a credit from after the cut.

**Cause.** A read confirmed only the sequencer's quorum. `accept-loss` cannot wait for a member, so nothing bounded how long a
sequencer that had missed the push answered from the lost history.

**Fix.** A read needs a lease of 2 s, which a certificate or a fetch of the registry renews. After a rotation of the aggregator's key, it also
waits until the sequencer has asked whether that was a loss. `accept-loss` waits for one lease if its push missed a chain's replica.

If the aggregator does not answer within 300 ms, a gateway's registry renews the lease. A lease from the aggregator alone was rejected,
because its outage would end all reads, including those of claim proofs. The tester suggested a check in the gateways, which leaves out a replica's own port.

**Cost.** A read of a chain without a certificate in the last 2 s takes one more call, and 300 ms more while the aggregator is down. A chain that
reaches neither the aggregator nor a gateway answers `UNAVAILABLE`. Speed was not measured.

**A gap.** One gateway that had missed the push still renewed the lease (`known/stale_gateway_renews_history_lease.py`). The lease now needs half of the gateways, and `accept-loss`
a majority, so the two sets intersect. Without the aggregator, a chain that reaches fewer answers `UNAVAILABLE`. The test is `a_chain_that_is_cut_off_together_with_a_gateway_serves_no_lost_receipt`.

**Limit.** The sets need not intersect after `--force`, or if half of the gateways still run on replaced hosts. Such a chain sees exactly what it sees in an outage of the aggregator.

**Test.** `simulation::lost_history::a_chain_that_is_cut_off_during_a_recovery_serves_no_lost_receipt` failed before the fix.
