# H95: an operator's command fenced a returned replica

**Found by** an independent tester, a model, with `deployment/command_fences_returned_replica.py`. While a replacement was [withheld](H94-withheld-record-fences-returned-replica.md), `pause-chain` or
`operator publish` shut out the old process, and the group stopped when a second host died.

**Cause.** Every such command pushes all records of `deployment`, which has the replacement's from the moment of the decision.

**Attempted and undone.** In ba28574, commands used the latest record in a published layout for a withheld replica. That fixed `pause-chain` and `publish`, but not
`rotate-key operator`, which signs only the replacement's record again. Another tester then showed that it blocks a recovery
(`recovery/recovery_with_withheld_replica.py`): bundles that are copied by hand have the replacement's record, so `accept-loss` reached no node with the earlier one.
That is worse than this bug.

**Fix.** A command connects with all records, but pushes none of a withheld replica. A replacement that runs presents its own. If a node's digest differs, the command pulls those records, and compares
all but the withheld ones. `accept-loss`, `deploy apply` and `replace-host` for its own nodes push as before.

`rotate-key operator` is refused while a withheld replacement does not run, because `deployment` no longer has the old record to sign again. `--force` rotates, and shuts that process out.

**Cost.** One pull from each node while a replica is withheld. `operator publish` does not revoke the old process of such a replica.

**Tests.** `a_returned_replica_and_its_peer_restart_while_its_replacement_is_withheld` publishes, and the script runs with `rotate` in CI. With `pause`, `publish` and `rotate` it failed before and passes now.
`recovery_with_withheld_replica.py` passes too.
