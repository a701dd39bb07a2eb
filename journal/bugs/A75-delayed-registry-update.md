# A75: a failed command's update reversed a later command

**Suspected by** an independent tester, a model. It showed with `keys/delayed_registry_update.py`.

**Symptom.** `pause-chain` exited 4 while a proxy held its request. `resume-chain` then exited 0, the request arrived, and the chain was paused.

**Cause.** A signed update stays valid until its version is used. `resume-chain` found its goal in the registry, and used none.

**Fix.** A command saves the version that it sends in `operator/last-sent-version`. If a later one has nothing to change and the registry is below that version, it commits
the current attestation threshold again. That covers pausing, resuming, closing, quotas, the threshold, `add-checker` and `rotate-key`. A command that has a change uses the version anyway.
If the delayed update wins, the later command fails with `CHANGE_REFUSED`.

**Rejected.** Completing the pending update first is valid too, but an unrelated command would then remove a checker or revoke a key. Using a version in every repeat would make repeats visible.

**Cost.** One synced file for each update, and at most one entry without effect for each failed command.

**Not covered.** The two commands run in different copies of `deployment`, or the later one is a `deploy apply` that changes no checker.

**A design for those, not built.** The aggregator's leader could hold what that file holds: a command announces its update's hash before it sends it, the leader accepts only an update that was announced in its term,
and a command without a change asks whether one is announced. A halted aggregator takes updates by another path, so the file would have to stay beside it.

**Test.** That script, in CI. It fails without the fix. With `--copy` it is the expected failure of the first case.
