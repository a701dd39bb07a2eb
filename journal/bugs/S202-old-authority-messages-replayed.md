# After a rebuild or a recovery, anyone could replay an authority's old messages

**Found by** three independent testers, which were models, with `recovery/recovery_replays_authority_actions.py` and `recovery/rebuild_allows_policy_replay.py`.

**Symptom.** A policy update or a wallet state that the authority had since reversed took effect again, and lifted a block.

**Cause.** The chain used policy versions and transfer ids again.

**Fix.** Every rebuild and recovery raises the policy's version to the time in milliseconds, and [fences](../chain/signing-fence.md) the wallet rules and changes of the authority that expire within 5 minutes.

**Cost.** A prepared policy update has to be prepared again. A rebuild from a log now starts a new history too, so an old disk that returns reports `diverged`.

**Tests.** `no_lost_policy_update_follows_a_fence_even_after_a_clock_has_gone_back`, and `recovery/features_survive_procedures.py`.

**Still open.** A log or backup that lacks the last policy changes gives an older policy, and a plain restore raises no version. `recovery/lost_policy_change_lifts_block.py` shows both.
