# A command in an older copy of a directory stopped chains

**Found by** an independent tester, a model, with `keys/stale_rotation.py`, `keys/stale_apply_drops_key.py` and
`keys/hosted_member_without_key.py`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `rotate-key operator` shut out the nodes that had moved since the copy | It revoked every record that the directory lacked as a forgery | It first pulls the hub's records, and refuses if the directory lacks one | `rotation_removes_forged_records_and_a_replacement_supersedes_them` |
| `deploy apply` restarted the aggregator without its current key | `add-key` publishes no layout, so the copy's version was current | `deploy apply` and a starting controller pull the registry, and refuse files that lack a node's current key | `a_copy_from_before_a_rotation_publishes_no_bundle_without_the_new_key` |
| A member's running chain was moved in without its current key | The plan did not check the member's files | The same check | `a_members_chain_is_not_moved_in_without_its_current_key` |

Files without the key pass if the running nodes confirm that they lack it too. Otherwise a forced revocation of one chain's key would block every repair.

**Cost.** A forged record cannot be told from one of a later copy, so revoking it now needs `rotate-key operator --force`.

**Limit.** A controller that reaches no aggregator replica at its start skips the check, because they may be waiting for its bundles.

**Regression.** Revoking a dead host's checker key blocked `deploy apply` and the controller (`keys/revoked_key_blocks_repairs.py`, by a second tester, a model).
An unreachable checker now passes if the checkers whose files have their keys meet the attestation threshold. An older copy can thus drop that checker's key.

**`replace-host`** had no such check (`keys/stale_replace_host_lacks_key.py`, which runs in CI). It now refuses a bundle without a current key that a running node holds.
It cannot see that for a dead checker, whose key no other node holds, nor while no aggregator replica answers.
