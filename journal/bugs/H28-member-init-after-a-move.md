# `member init` failed once the aggregator's leader had moved

**Found by** an independent tester, a model, with `deployment/member_init_after_host_replacement.py`.

**Symptom.** The command exited 4 with "not the leader", while its chain settled.

**Cause.** It knew only the addresses in the admission.

**Fix.** After a failed call, it pulls the registry and the aggregator's records from the chain's own replicas, and verifies them.

**Test.** `member_init_finds_an_aggregator_whose_replicas_have_all_moved_since_the_admission`.
