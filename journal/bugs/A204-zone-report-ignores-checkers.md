# A204: the zone report ignored the attestation threshold

**Found by** an independent tester, a model, with `system-tests/deployment/zone_report_ignores_checkers.py`.

**Symptom.** `deploy status --topology` said that a zone's loss does not stop settlement, and it did.

**Cause.** It took one surviving checker as enough, even a removed one.

**Fix.** It compares the surviving active checkers with the threshold, both from the deployment's registry. That costs nothing.

**Tests.** That script, and `the_loss_of_a_zone_with_a_required_checker_stops_settlement`.
