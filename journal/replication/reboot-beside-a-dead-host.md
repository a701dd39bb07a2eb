# A reboot beside a dead host

**Problem.** A replica that a new supervisor starts waits for both peers, so a reboot beside a dead host stops their groups ([R18](../bugs/R18-reboot-beside-dead-host.md)). The plan: the other two demote a replica that
stays silent, and the gate asks only the *voters*.

**Result: not built, because the model check finds it unsafe.** `Weakening::Demotion` adds the rule to the gate's model in its most favourable form. A demotion and a promotion are atomic, and the demoted replica gets no vote or entry.
`asking_only_the_voters_is_safe_until_one_is_replaced` shows that it is safe with a rollback, and with a crash or a power loss beside that. With a replacement and a later rollback, which today's gate survives, it is not:

1. Replicas 0 and 1 demote replica 2.
2. Replica 0 is cut off, keeps running, and is replaced. Replica 2 returns, and the replacement's vote elects it.
3. Replica 1's disk goes back to before the replacement. It asks the old replica 0, which still says that the two of them are the voters.
4. They elect a second leader in the same term.

Today replica 2 tells replica 1 of the replacement. The model keeps the demotion in memory. With a membership in the log, as planned, the old replica 0 would give the same answer; that variant was only reasoned about.
The two safe bounds have 88,585 and 140,084 states. A first version named the demoting replica by its index, and failed for another reason: a replacement then passed the gate on its predecessor's demotion.

| Way out | Why not now |
|---|---|
| The answer expires, and the replacement waits for that | It must outlast a reboot, so a group waits minutes in step 2. Raft's safety would depend on clocks for the first time. |
| Ask the aggregator for the group's incarnations | It learns of a replacement only by a push that may fail, and its own group has nobody to ask |
| No replacement of a voter while a replica is demoted | If that voter is dead, the group needs a recovery, although the demoted replica has returned |
| A counter outside the disk, such as a TPM's | It tells a reboot from a rollback, and so needs no demotion. Hosts would have to provide one. |

## The rule that is safe, and why it was not built either

`Weakening::DemotionWithFixedVoters` is the third way out: the two voters answer no replacement until they have promoted the third replica. `asking_only_the_voters_is_safe_if_neither_can_be_replaced` finds no violation
under the bounds of the counterexample above (16,126 states). A first version let a voter promote together with the other's replacement, and elected two leaders in 13 steps. Its price cannot be avoided by another rule. Take two runs that replicas 0 and 1 cannot tell apart:

| | Replica 2 | While replica 0 hears nothing | Then |
|---|---|---|---|
| A reboot | Is dead | Replica 1 reboots | 0 and 1 reach only each other |
| A rollback | Returns | Replica 1 commits with replica 2, or with a replacement of 0. Its disk then goes back to the start of that time. | The same |

A rule that resumes the first run resumes the second, and loses those commits. So it must forbid them: during a demotion, nothing commits without both voters' present disks. The death of one voter's disk then needs a
recovery of the network, for the aggregator, where today it needs `replace-host` once replica 2 is back. That turns a delay which the operator can end without loss into a loss, in a case that the fault model covers.
Only state outside the three disks, or a bound on clocks, separates the two runs. The drill's row is therefore left out.

Any demotion also loses a case that works today: the demoted replica returns just as one of the voters fails.
