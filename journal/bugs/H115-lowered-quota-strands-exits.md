# H115: a lowered quota leaves admitted exits to manual claims

**Found by** an independent tester, a model, with `delivery/lowered_quota_strands_transfers.py`.

At the fixed cadence, a sequencer had admitted 300 exits when the operator lowered the burst to 200. The whole epoch was certified over quota, so its 30 automatic transfers
waited for manual claims, and `status --check` passed. No money is lost.

**Cause.** The aggregator charges an epoch to the bucket as it is at certification.

**Fix.** What the change takes from the bucket becomes a *carry-over*. An epoch that the bucket cannot cover draws on it. It ends with the chain's first header that names the change's
version, because that epoch is the last that can have been admitted under the old quota. A lying chain can keep it by naming an old version, but gains only what it could have sent just before the change, once.

The flag `is_over_quota` is part of each checkpoint, so released logs must replay under the old rule. Only a log entry with a new tag leaves a carry-over, which has its own row in the store.

| Other option | Why not |
|---|---|
| Charge the quota of the header's registry version | A lying chain could keep the old rate for good |
| Let the sequencer take operations out of its draft | Later operations may depend on them, and an epoch that is committed but not certified cannot change |
| End the carry-over after a timeout | An honest chain can be down for longer, with a committed epoch |

**Tests.** That script, `a_lowered_quota_spares_admitted_exits`, which was the expected failure, and `a_lowered_quota_spares_the_old_level_once_and_only_until_the_chain_knows_it`.
The simulation's check now allows no epoch over quota at all. It had excused those around a change.
