# R11: an abandoned move leaked the signing key, and a member's replicas shared a host

**Found by** a model that [reviewed placement](../testing/review-placement.md). Both then showed on the executables.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `keys/abandoned_move_leaks_key.py` | After `deploy apply` was killed, a host that never ran the aggregator had its `signing.key` | The copy got the replica's whole directory, and loaded it like a node | The target gets only `node.toml` and the credential, which the next plan replaces. The rest comes with the switch. |
| `deployment/member_replicas_share_host.py` | Two of a member's replicas ran on one host, whose failure would have stopped the chain | A target was compared only with the bundles | It is also compared with the address of a replica that is in no bundle |

The second needs a plan that moves two replicas in a row, the later one first. Hosts of unequal size and a chain whose sequencer is replica 2 give one.

**Cost.** None. **Not covered:** a member's replica keeps the copied credential if its move is abandoned for good, because the operator cannot write to the member's hosts.
Its member has by then given the operator all its keys. A host that has two names is not recognized.

**Tests.** `the_target_of_a_move_gets_no_secret_but_the_credential_before_the_switch`, and the second script in CI. Both scripts failed without the fixes, and so does the test if the target gets the whole directory.
