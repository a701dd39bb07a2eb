# S1: a retired operator key still worked

**Found by** two independent testers, which were models: `keys/retired_key_record.py` and `keys/retired_operator_certificate.py`.

**Symptom.** Nodes adopted new records of the retired key from a member's replica, and the network stopped. `tls-certificates` accepted such a record even with the current `--deployment`.

**Cause.** A pulled record was verified under every key that the operator ever had. A client took the registry only from the server that it was verifying.

**Fix.** A pulled record needs the current key, also from an aggregator replica, since a rotation signs every record again. A node that asks several others applies all their
registry entries before any record. The command line starts its verifier from the deployment's registry, and `tls-certificates` checks each certificate against every listed server's registry.

**What cannot be fixed.** A client that has only the network id, and reaches only an impostor, receives the same bytes as it would in a network that never rotated its key.
`keys/retired_operator_certificate.py` asserts that case, so it stays an expected failure.

**Cost.** If release 0.1.0 made the last rotation, a node that lacks an earlier record gets it only from `operator publish`.

**Tests.** `membership_sync::tests::a_pulled_record_needs_the_current_operator_key`, and the end of
`self_signed_tls::a_client_that_knows_of_a_rotation_refuses_a_certificate_under_the_retired_operator_key`. Both failed without the fix.
