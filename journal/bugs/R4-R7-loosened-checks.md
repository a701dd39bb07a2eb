# R4 to R7: checks that were loosened, or could not see a failure

**Source.** Reviews by models. [R3](R3-replicas-restored-in-turn.md) has its own entry.

## R4: the exemption for an entry's last copy

When two disks have lost an entry, the simulation puts one back. It also restarted the group, which could have hidden a leader that misses a follower's
longer log while it sends a snapshot. The restart is gone, and `a_leader_that_cannot_send_a_snapshot_continues_when_a_followers_disk_is_put_back` shows that
the group continues without one. So that suspicion is false. The disk is still put back: no rule can recover an entry that no disk has.

## R5: certificates without retirement proofs

The simulation's export retried such pages without a limit, and its check of answers accepted them until the chain had shown a later registry. Both now accept them only
for 2 s after a client has seen the rotation, which is the sequencer's lease. `an_idle_chain_that_missed_a_rotation_serves_retirement_proofs_once_its_lease_ends`
covers a rotation that nobody publishes. The SDK still reports such an answer as `UNAVAILABLE` for 20 s. That hides nothing from `retriable_errors`,
because no scenario of the benchmark rotates the aggregator's key.

Seed 500640 on e35e78a showed such an answer 8 s after a rotation whose command was killed, while the aggregator had no leader. Gateways also renew the lease, and they had missed the rotation too.

**Fix.** `rotate-key aggregator` announces the version to a majority of the gateways before it sends the update. Until such a gateway has that version, it answers no chain's pull, and fetches the registry every 500 ms.
Any half of the gateways includes one of them. The check is unchanged. Test: `a_chain_without_the_aggregator_serves_no_certificate_without_its_proof`, which now kills the real command after its commit.

| Other option | Why not |
|---|---|
| End the gateways' renewal of the lease | All reads would stop during an outage of the aggregator |
| The aggregator pushes a rotation after its commit | It only narrows the interval |
| The aggregator withholds a committed rotation until the gateways have it | A stolen key's rotation would stop the network while they are down |

The rotation now needs that majority, unless it is forced. An announcement that is never followed up lasts 10 minutes, in which reads do not outlast an outage. It is kept in memory only, so a gateway that
restarts and then reaches no aggregator replica forgets it. A client that knows the rotation then gets a retriable error, as it does with the fix.

The test first sent the update without any command. Only `rotate-key --force` can still do that, and `after_an_unannounced_rotation_no_certificate_verifies_without_its_proof` keeps that case:
such a certificate fails verification, and has its proof once the aggregator is back.

## A wrong check of waiting requests

Seed 500186 on e35e78a failed because the check after an undecided expiry took a follower's `NOT_SEQUENCER` for a waiting request. Some calls go once to a random replica, and that answer named the sequencer.
The check now skips only such redirects. A reviewer, a model, noted that a loop of redirects would pass it; the settlement that follows would not.

With `--recovery`, seed 600075 on 241f86c failed the same check, because a call to chain 0 timed out. A replay that printed each call showed a claim that the simulated client itself gave up after 290 ms,
as it does with one gateway call in eight. Its retry succeeded in 310 ms. It was that late because a chain at the fixed cadence had only then answered its withdrawal. So the system had no fault, and an injected one had not been healed.
Those short timeouts now end before the 20 s that the check reads. The check is unchanged.

## R6: time, corruption and overload

| Before | Now |
|---|---|
| An operation could execute 15 s after its expiry | 2 s |
| Checkpoint time could be wrong by 15 s | 2 s, plus the time that monotonic clocks have missed. With a wrong clock, a lag of 12 s. A longer one must be reported, and needs an outage. |
| No check of time with two wrong clocks | The same checks, widened by the largest error of a clock |
| No suspension of the whole aggregator, and no clocks that are seconds apart | Both are faults. They found [A50 and A51](A50-A51-expiry-after-suspension.md). |
| No corruption while a group recovers a disk | It is injected, under R4's rule for a last copy |
| No epoch with `skips_block` | A quarter of the epochs, in two of seven seeds |

A status that says why checkpoints have stopped may still be 15 s old, plus the lag that a suspension of the aggregator has left.

### Two wrong clocks

Since [A5's fix](A5-execution-after-expiry.md), seeds 20001061, 20001068 and 20001305 did not settle: two of the aggregator's clocks were hours ahead.
The first draft let the simulated operator correct the clocks whenever the status reported a lag, which would have hidden any other stall in such a run.

The system cannot settle these. Two clocks that are ahead of a third look exactly like a suspension during which the third stood still. In the first case `EXPIRED`
is a wrong final answer, and in the second so is a receipt. So this is a **change to the liveness check**. It applies only with two or more wrong aggregator clocks, one of them by over 2 s, or after
a suspension of the whole aggregator. Such a run first gets the usual 120 s without help. If requests remain, `undecided_expiry.rs` requires that:

1. at least one is being retried, and each such one has an operation whose `valid_until_ms` is between checkpoint time and the median of the injected clocks, give or take the 20 s in which it retries;
2. the status reports `time_lag`;
3. a new operation without an expiry executes on every chain, and every exit is credited;
4. after the clocks are corrected and the time is set, every request gets its final answer.

`two_fast_clocks_stop_only_the_operations_that_have_expired_by_them` takes that path.

A reviewer, a model that had not written the change, judged it weaker than the old check and accepted the exemption. Its first version also covered clocks that are 2 s apart,
and passed if a request hung without any answer. The review removed both.

## R7: `balances` and `conservation` under overload

The load generator looks up each unanswered withdrawal at the end. In the [failed runs](../chain/disk-writes.md#a-run-that-failed-its-checks) those look-ups had one fixed timeout, which
`cfedcc9` later removed. To test that explanation, the generator of `dd39cfd` was stopped for 98% of the time, with 6 chains and 6,000 transfers/s. It fell 46 s behind, 56,097 of
149,449 rows stayed unfinished, and no check reported a violation. Nor did any with a second seed. That overloads the generator and not the nodes, and the original histories cannot be checked again.

## The history model

It had stopped starting from released data, and since then its empty disk had counted as a new history, so that its two reachability properties could not fail. Both are restored.

| Start | Faults | States | Weakening with a counterexample |
|---|---|---|---|
| The first start after an upgrade | Two restores, and both disks put back | 5,471,161 | The old gate |
| An upgraded group, with backups of a history that 0.2.0 discarded | Two restores | 734,713 | No new history at the upgrade |

## Seed 91731 of the history checker

It failed once, and neither its log nor the name of the failed check was kept. It passed all 60 checks in one earlier rerun, and in two on `78f06cc` with
`--chain-count 3 --scenarios-per-second 20`. A third was stopped by its timeout while it checked the record. The seed does not fix the timing of real processes, so the cause is unknown.
A later rerun, on a dev build with the fix of L34, passed all 60 checks too, over 37,086 calls and 84 faults. So did `buttonwood-simulation --recovery --seed 91731`.
