# A rotation of the aggregator's key left no usable backup

**Found by** independent testers, which are models: `recovery/rotation_invalidates_backup.py` and `recovery/verify_backup_after_rotation.py`.

**How it showed.** After a backup, a rotation and the loss of every disk, `host restore` exited 6. `verify-backup --deployment` had passed that backup.

**Cause.** A rotation pins all checkpoints of the old key, also those after the backup's cut, and nothing could change a pin.

**Fix.** The registry change `RevertCheckpoints` pins the cut's key again, at the cut, and drops the periods of later keys. `accept-loss` uses it only for such
a cut. The aggregator commits it together with the lost entries, because its log cannot serve the pin between them. The TypeScript SDK and the Python
checker know the change. A chain discards its cached retirement proofs, and replaces a client's path to the former pin. `verify-backup --deployment`
fails if the cut is void, or if an aggregator replica lacks the key that signs it.

**What failed.** The first check took the cut's key from the deployment's registry. A later tester passed it with a deployment from before that key, and with a backup of a forked registry
(`recovery/backup_newer_than_deployment.py`, `recovery/void_backup_passes_verification.py`). `verify-backup` now uses the backup's own registry, as
`verification_refuses_a_deployment_with_a_forked_registry_or_without_the_cuts_key` tests. `host restore` at first checked only the manifest's cut, and accepted both. On an aggregator's host it now runs the same check, which costs one trial restore of that group. That test covers it too.

**Rejected.** Only relaxing the check of `host restore`: the old pin keeps the lost receipts valid for every verifier.

**Cost.** A new registry change and a new stored command. Clients of releases 0.1.0 and 0.2.0 cannot decode the registry after such a recovery, which was impossible
before. The retired key must be kept as long as a backup from before the rotation is, because a backup lacks the signatures of its last checkpoints.

**Why the checks missed it.** The refusal was documented, and a test required it. That test now requires the refusal of a backup from the voided history.

**Tests.** `a_backup_from_before_a_rotation_of_the_aggregators_key_recovers_the_network`, `a_revert_pins_the_cut_instead_of_a_lost_rotation_and_survives_a_reload`,
the comparison with the Python checker, and the TypeScript registry's test of a revert.
