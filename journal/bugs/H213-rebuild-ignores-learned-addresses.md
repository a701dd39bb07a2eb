# `rebuild` could not reach an aggregator that had moved

**Found by** two independent testers, which were models, with `recovery/rebuild_ignores_learned_addresses.py` and `recovery/member_rebuild_after_aggregator_moves.py`, which are also the tests.

**Symptom.** Once all three aggregator hosts had been replaced, a member's `rebuild` dialled the old addresses until its timeout.

**Cause.** It read only the bundle, and not the records that the replica had learned.

**Fix.** It reads them from `--state-directory`, or else from beside a `--disk`. The runbook passes that option, and so does the first script now: without it, nothing that the command is given has the addresses.

**Limit.** A member that has lost every state directory too needs current records from the operator.
