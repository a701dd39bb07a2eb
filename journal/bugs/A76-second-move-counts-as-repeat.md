# A76: a second move of a running host kept its credentials

**Suspected by** an independent tester, a model. It showed with `deployment/second_move_counts_as_repeat.py`.

**Symptom.** A host that had been replaced once was replaced again under its name and address while it ran. The command exited 0 and issued nothing, so the next machine would have got the running one's identity.

**Cause.** The [fix of H8](H8-working-hosts-shut-out.md) took that for a repeat. The two have the same arguments and see the same network, so no success is right for both.

**Fix.** The command refuses with `CHANGE_REFUSED`, and names both ways to move: stop the host, or pass a new `--name`. A repeat with a new `--name` still succeeds.

**Cost.** A repeat without `--name` exits 3 once the replacement runs. `deployment/repeated_replace_host_same_name.py` now requires that refusal, and still that the replacement keeps its vote.

**Test.** The first script, in CI. It fails without the fix.
