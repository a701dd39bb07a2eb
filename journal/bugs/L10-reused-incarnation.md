# An older copy of the deployment issued an incarnation twice

**Found by** an independent tester, a model, with `deployment/stale_replace_host_splits_quorum.py`.

**Symptom.** `replace-host` in an older copy succeeded. After its bundle had reached one other host, a crash lost certified epochs in 5 of 10 runs.

**Cause.** The next incarnation came from the local files alone, and replicas compared only its number. The two intact replicas each counted
another process as the third, so two quorums did not have to intersect.

**Fix.**

1. A replica counts only the credential that its log has stored for an incarnation, in requests and in replies. A probe fails if the peer has stored
   another, so a replica on an empty disk cannot pass its gate with the wrong process.
2. `replace-host` and `replace-replica` first ask the reachable nodes for their records. They refuse if one that the current operator key signed
   fences their own. They still work when no node answers, as a recovery needs.

**What failed.** A second tester, a model, found two regressions in that version. A recovery from an older copy reused an incarnation while all hosts
were stopped, and the new fence then kept whole groups behind their gates (`recovery/recovery_reuses_incarnation.py`). With only an older copy left, a dead
host could never be replaced (`deployment/only_copy_cannot_replace_host.py`). So `replace-host` now refuses only while the later record's process answers.
Otherwise, and if no node answers, it skips 1,000 incarnations. `an_older_copy_of_the_deployment_supersedes_a_replacement_that_is_dead` tests both.

Two copies that both skipped still collided, and a command killed after its rename never skipped (`recovery/incarnation_margin_is_reused.py --later`, `--interrupted`).
The floor now rises every 10 minutes, and applies before the rename. A random margin was rejected: half of the later replacements would get the lower incarnation.

**Still open.** Two copies that both skip in one 10-minute interval still collide (that script without options), and a clock that is behind gives too low a floor. The fence then stops
the group until the host is replaced again. `replace-replica` in an older copy only refuses. One operator key allows about 1,000 skips of a node.

**Rejected.** A check in the handshake compares with the bundle's record, which is the outdated one. A check of requests alone lets a leader count the
wrong process's replies.

**Cost.** Each reply between replicas has 32 more bytes. The commands wait up to 5 s for silent nodes. A replica whose bundle has the conflicting
record stays behind its gate, and logs why, until it gets the current bundle or the peer is replaced again.

**Why the checks missed it.** The gate's model and the simulation's replacements take incarnations from one counter. The simulated group
test below now issues one twice. The model is unchanged.

**Tests.** `a_second_process_with_a_replacements_incarnation_is_in_no_quorum` and, end to end,
`an_older_copy_of_the_deployment_cannot_replace_a_host_again`. The script now requires the refusal. It then repeats the command while all hosts are
stopped, and goes on as before.
