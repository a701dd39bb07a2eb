# A chain that was cut off during a recovery serves a lost credit

An independent tester, a model, showed it on 71e131e with `recovery/member_serves_lost_credits.py`. A member's hosts were partitioned until
`accept-loss` had returned. For up to 1 s afterwards, `IsClaimed`, `ListHistory` and `Claim` showed a credit from after the cut.

**Cause.** A read confirmed only the sequencer's quorum. `accept-loss` cannot wait for a member, so nothing bounded how long a
sequencer that had missed the push answered from the lost history.

**Fix.** A read needs a lease of 2 s, which a certificate or a fetch of the registry renews. After a rotation of the aggregator's key, it also
waits until the sequencer has asked whether that was a loss. `accept-loss` waits for one lease if its push missed a chain's replica.

If the aggregator does not answer within 300 ms, a gateway's registry renews the lease. A lease from the aggregator alone was rejected,
because its outage would end all reads, including those of claim proofs. The tester suggested a check in the gateways, which leaves out a replica's own port.

**Cost.** A read of a chain without a certificate in the last 2 s takes one more call, and 300 ms more while the aggregator is down. A chain that
reaches neither the aggregator nor a gateway answers `UNAVAILABLE`. Speed was not measured.

**A gap.** One gateway that had missed the push still renewed the lease (`recovery/stale_gateway_renews_history_lease.py`). The lease now needs half of the gateways, and `accept-loss`
a majority, so the two sets intersect. Without the aggregator, a chain that reaches fewer answers `UNAVAILABLE`. The test is `a_chain_that_is_cut_off_together_with_a_gateway_serves_no_lost_receipt`.

**`--force`** skipped that majority, and the script with `--force` then read the lost credit. The command now needs it whenever a chain's replica is unreached. It exits with 4 until
the gateways run, although the loss is accepted. The test is `a_forced_recovery_that_misses_a_chain_needs_a_majority_of_the_gateways`.

**Open.** The sets need not intersect if half of the gateways still run on replaced hosts: the script with `--replaced` is the expected failure. That chain and those gateways see exactly what they see
in an outage of the aggregator, and the operator cannot tell their hosts from dead ones. So only a limit on the time can end their answers.

Such a limit was designed and not built. Each chain would refuse all reads once the aggregator has been down for that long, which brings back [H32](H32-repeat-needs-aggregator.md) in every long outage, and
`accept-loss` would wait as long after each replacement of two hosts. It would also leave the usual form of the case: two of three old hosts hold a quorum of the old aggregator too, which renews the lease itself.

**Test.** `simulation::lost_history::a_chain_that_is_cut_off_during_a_recovery_serves_no_lost_receipt` failed before the fix.
