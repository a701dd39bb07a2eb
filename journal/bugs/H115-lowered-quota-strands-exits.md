# H115: a lowered quota leaves admitted exits to manual claims

**Found by** an independent tester, a model, with `delivery/lowered_quota_strands_transfers.py`. **Open.**

At the fixed cadence, a sequencer had admitted 300 exits when the operator lowered the burst to 200. The whole epoch was certified over quota, so its 30 automatic transfers
waited for manual claims, and `status --check` passed. No money is lost.

**Cause.** The aggregator charges an epoch to the bucket as it is at certification.

Two fixes were weighed by reading, and neither was built.

| Option | Why not |
|---|---|
| Charge the quota of the header's registry version | A lying chain could keep the old quota by naming that version. The flag is part of each checkpoint, so the released logs would also have to replay under the old rule. |
| Let the sequencer take operations out of its draft | Later operations may depend on them, and an epoch that is committed but not certified cannot change |

**Expected failure.** `known_issue_h115_lowered_quota_spares_admitted_exits`.
