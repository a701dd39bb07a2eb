# H42: after an upgrade, a wiped host never learned a member's records

**Found by** an independent tester, a model, with `upgrades/released_rotation_hides_member.py`.

**Cause.** Release 0.1.0 rotated the operator's key without signing the records again. Since [S1](S1-retired-operator-key.md), a node accepts a pulled record only under the current key.

**Fix.** `operator publish` signs such records again, and is a step of the upgrade, which the script now takes. Accepting them from an aggregator replica would have reopened S1.

**Tests.** That script, which needs the executables of 0.1.0, and `publishing_signs_the_records_of_a_retired_operator_key_again`, which fails without the fix.
