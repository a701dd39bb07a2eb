# A slow member kept a backup from ending

**Found by** an independent tester, a model, with `recovery/slow_member_stalls_backup.py`.

**Cause.** The member's log grew faster than its link sent it. Its stream was never idle, and the cut and every deadline waited for that.

**Fix.** A copy fails once it has received only log entries for `--timeout-seconds`. After three replicas, the chain is listed in `failed_chains`, and the backup covers the others.
A limit on the whole copy was rejected, because a large state takes long on any link.

**Not covered.** A member that sends a state without end, or a log that crashes its verification. So `--member-chain` still trusts that member.
