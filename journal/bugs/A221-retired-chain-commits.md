# A221: a retired chain reported operations as `COMMITTED`

**Found by** an independent tester, a model, with `system-tests/api/retired_chain_commits_operation.py`.

**Symptom.** A retired chain committed a new withdrawal, whose status stayed `COMMITTED` although it could never execute. Claims did the same.

**Cause.** No part of a chain asked whether the chain itself was closed or retired.

**Fix.** A closed chain takes no operation or manual claim. On a retired one, statuses and payments omit everything above the last certified header.

**Cost.** What was committed before the closing, and not certified, returns from `COMMITTED` to `UNKNOWN` at the retirement. The documents now name that exception. Keeping it would take a further certified epoch, and a chain that is gone makes none.

**Tests.** That script, and `a_closed_chain_answers_repeats_and_a_retired_one_omits_what_it_never_certified` in the simulation.
