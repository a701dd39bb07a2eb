# A recovery dropped a committed operation if a limit or a new authority followed it

**Found by** an independent tester, a model, with `recovery/committed_operation_dropped_by_later_rule.py`.

**Symptom.** A paused chain's `COMMITTED` operation was `UNKNOWN` after a recovery whose cut was later.

**Cause.** The aggregator certified no header from before the loss's registry version. So the chain replayed its uncertified epochs under that version, and with it under the later rules.

**Fix.** An epoch from before the chain's last change of rules keeps its version, and the aggregator accepts such a header from a chain with replicas. Two later checks do what the version did:
a submission names the last loss that its sequencer has handled, and the aggregator finds each claim's checkpoint in its own log. The chain records the loss, because its headers no longer show it.

Exempting the loss's version from the rules would have changed what checkers and audits verify, and skipped a replaced authority for good.

**Cost.** A recovery no longer forces a new rule on a lying chain, which could ignore it before the recovery too. After a fork of the registry, the chain still replays under the later rules.

**Tests.** `a_replay_keeps_the_epochs_from_before_a_change_of_the_rules`, and the tester's script.
