# H99, H100: a recovery under a retired operator key forked the registry

**Found by** independent testers, which were models. H99 was first known only as an intermittent failure.

| Id | Script in `leads/` | Trigger |
|---|---|---|
| H99 | `recovery_with_retired_operator_key.py` | The copy of `deployment` is from before a rotation of the operator's key |
| H100 | `recovery_after_killed_operator_rotation.py` | The latest copy, but `rotate-key operator` was killed after its commit |

**Symptom.** `accept-loss` exited 0, and used the rotation's version again. A member that knew the rotation stayed `CHAIN_STOPPED` for good, because no node drops such an entry.

**Cause.** Nodes that know the rotation refuse the old credential, so the command took them for unreachable.

**Fix of H99.** Before it changes anything, the command asks every node, and refuses if one rejects the operator's signature. A refusal carries no proof, so `--force` ignores members' replicas.
A node that has missed a rotation gives the same refusal, so after any rotation the command waits up to `--timeout-seconds` for it to catch up.

**Fix of H100.** The command first completes an interrupted rotation that a reachable node knows. If none does, and the rotation [was sent](A75-delayed-registry-update.md), it signs the same entry again.
Signatures are deterministic, so a node that is down and has the entry agrees.

**Cost.** One more round of pushes, which takes 5 s if a node does not answer.

**Not covered.** With an earlier copy, and no reachable node that knows the rotation, the command has no evidence of it. Such a node then stays stopped, which `recovery_with_retired_operator_key.py --stopped-member` shows as an expected failure.

**Tests.** Both scripts, in CI. They fail without the fixes. The tester's version of the second killed the command at a random time; this one makes a write fail.
