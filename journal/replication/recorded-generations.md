# Recorded generations

**Problem.** Eight open bugs concern what a disk, a node or a client believes about a recovery. The plan was one new operator-signed *generation*, on each disk and in each handshake, in place of three detectors:
the Raft histories, the aggregator's markers and a chain's comparison of registry versions.

**Decision.** That replacement was not built, and no detector was deleted. Each bug was first checked against a perfect generation, by reading. It helps with only three, and a recovery already signs all that those need:
the registry entry that installs the aggregator's next key has a random id, a parent and a cut.

| Bug | With a perfect generation | What was done |
|---|---|---|
| L27: a follower with a stale registry looked discarded | Fixed | Fixed. The leader records the key with its own irrevocable command, or takes it from the command that installs it. Each request between replicas carries its fingerprint, and a follower records its registry only if that agrees. |
| A34: `host restore` printed a cut that a kept replica had left | Fixed | Fixed. The command asks a running replica, and says so if the replica has resumed but has no next key yet. |
| H117: a client rejected the recovered registry | Fixed | Fixed by the nodes' rule, unless the recovery has lost a rotation of the operator's or the aggregator's key. A lost rotation of the aggregator's key would need a number above that of an unknown earlier recovery, which an old `deployment` cannot choose. |
| L18: `deploy init` in a snapshot | Remains: every disk that held it is lost | Refused if the log archive holds the network, which is the only record that survives. Also refused 6 hours after `deploy generate`. It remains before that, without an archive. |
| L14: a recovery by 0.2.0 | Remains: that release wrote none | Nothing |
| A16: a chain and half of the gateways are cut off on replaced hosts | Remains: they shake hands only with each other | Nothing |
| A37: an 8-byte page token | Remains: it has no room for one | [Refused](../bugs/A37-page-token-survives-recovery.md) for epochs from after a recovery |
| H99: a recovery under a retired operator key | Remains: the member rightly refuses its signature | Nothing |

**Refusals that were not added.** A16 and H99 both need a member that `accept-loss` does not reach, so it could refuse whenever one is down. But some member is down in most disasters, the flag that overrides the refusal
would be routine, and one member could delay every recovery. For H117, the recovered registry's rotation pins fewer checkpoints than the lost one, which orders the two without a new format. But a second recovery from better
sources pins more than the first, and a client would then return to the discarded registry. That trades a retriable error for a wrong answer.

**Why the detectors stay.** A member restores its own chain, and a group that loses two disks continues, without the operator's signature, so the histories are needed in any case. The aggregator's markers detect the loss
*before* anything is signed. The chain's comparisons serve data of released versions. What could go is the automatic undo of a recovery, which the fault tests require.

**Why not in the handshake.** Connections outlive a recovery, and a node of the earlier generation must connect to learn the later one. A handshake [may grow](rolling-upgrades.md), so a later release can still add it.

**Cost.** Nine bytes in each request between replicas. A follower that stops before it learns the key now has no record, so two disks of an earlier recovery beside it stop the group, and name no replica.
`deploy init` waits for the archiver's first read of the store.

**Tests.** `a_follower_with_a_stale_registry_is_not_outvoted_by_an_earlier_recovery` replaces the unit test of L27, which built by hand the record that no follower writes any more.
The others are `a_restore_refuses_a_running_aggregator_that_has_advanced`, `an_early_copy_of_the_deployment_does_not_reset_an_archived_network`, `a_running_client_adopts_a_recovery_that_has_lost_a_registry_change`
and `clients/client_rejects_recovered_registry.mjs`.
