# A2: a deposed sequencer refused an acknowledged claim

**Found by** two independent testers, which were models: `api/stale_policy_refusal.py` and `api/deposed_sequencer_refuses_claimed_exit.py`.

**Symptom.** A sequencer was cut off, its successor unblocked a source and credited a claim, and the old one answered the repeated claim with a final `REFUSED_BY_POLICY`.

**Cause.** An operation's final error waits for its draft's commit. A claim's waited for nothing, and only replies with a receipt confirmed anything.

**Fix.** `submit_claim` confirms leadership before it returns any final refusal of an exit, and then prefers a stored claim to that refusal.
Waiting for a commit, as operations do, was rejected: at the fixed cadence a refusal would take 10 s.

**Cost.** One round to a quorum for a call that has a final refusal.

**Test.** The simulation's `final_errors::a_deposed_sequencer_does_not_refuse_a_claim_that_its_successor_has_credited`. Without the fix it gets `RefusedByPolicy`.
The random seeds missed the bug because their workload sets no claim policy.
