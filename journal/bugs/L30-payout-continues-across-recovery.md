# L30: a payout that continued across a recovery was paid twice

**Found by** an independent tester, a model (`payouts/payout_across_recovery.py`). A run was still retrying when a recovery voided its guards, its marker and its first rows. It paid the
other 200 rows and exited 0. A dry run then called all 300 `unpaid`. With a raised quota, the same command made 350 payments.

**Cause.** The payout took whatever had executed as permanent. A look-up read no row without a name guard, and stopped at a batch's first absent part.

**Fix.** Both sides, because the run can be killed right after such an operation.

- A look-up always reads the rows, and asks for the part id at each unpaid row. A run pays the gaps between executed parts, and executes missing guards.
- Each recovery retires the aggregator's key. A run that sees that starts no further operation, forgets its outcomes, looks them up again and pays what is missing.

**Cost.** Each look-up makes one more call for every 1,000 unpaid rows, and for every 10 batches. A dry run of 200,000 new rows took 1.5 to 1.8 s in a development build, and 0.8 to 1.0 s in the earlier release build. A key rotation during a run repeats its look-up. Restoring a guard can need the payout's whole total in the wallet. Without it, the run
exits 4 with `INSUFFICIENT_BALANCE`.

**Not covered.** A signing from before the recovery stays valid for up to 5 minutes, and its marker is void. Until it has executed, nothing on the chain shows it, so a dry run can call its rows `unpaid`. `docs/recovery.md` says to wait that long.
If the run is killed right after such a row, or its wallet is empty, another name can pay the same rows. A repeat under the same name restores them.

**Tests.** `a_part_that_executed_after_a_recovery_is_found_without_its_guards_and_earlier_part` and `a_run_that_continues_across_a_recovery_executes_its_guards_again`. Both failed without the fix.

## After a retest

Another independent tester, a model, found four gaps.

| Result | Cause | Fix |
|---|---|---|
| A rerun under a raised quota paid a whole batch, and the suspended first run's second part then executed: 150 payments for 100 rows (`payouts/payout_rerun_overlaps_pending_part.py`) | Nothing on the chain showed that part | Such a run pays one row with each operation, in order. It thus uses every part's id, and conflicts with a pending part wherever that starts. |
| A run that had paid rows ended with a final error and "paid nothing", whose advice paid them again (`payouts/payout_denies_payment_after_recovery.py`) | The repeated look-up applied the checks for a new payout | A paid row stands in for a void predecessor or unnamed start. Any remaining conflict exits 4, with the number of paid rows. |
| A run that only waited for credits wrote `settled` and `sent` for void rows (`payouts/payout_waits_through_recovery.py`) | An absent credit has no proof that would update the registry | It fetches the registry after any error, and when a paid part's status loses its receipt |
| The recovery also voided a top-up, so the run could not restore its guards, and another name paid 400 for 300 rows (`payouts/payout_guards_stay_void.py`) | The balance check came first, and a guard can need the whole total | Before any check, such a run executes two markers of one base unit. A payout without a paid row takes them for taken guards. |

Single rows are needed only if the source ever had a quota that splits a batch, and the aggregator's key changed within the last 6 minutes. The registry shows the first, and the source's headers the second.
A run also sends no new signing once its marker's receipt has shown that change. Waiting for the 6 minutes was rejected, because it would stop payouts after each plain rotation.

**Cost.** Such a run takes one epoch for each row of a batch, until it ends or is repeated later. Each look-up makes one more call, and a failed run can take 5 s longer. Earlier releases ignore the markers.
**Not covered.** Two runs from before the recovery that saw different quotas, and both have a pending signing for one batch.

**Tests.** `a_part_that_is_pending_at_a_recovery_overlaps_no_part_of_a_later_run`, `a_payout_with_a_paid_row_and_void_guards_is_never_refused_for_good`,
`a_run_that_waits_for_credits_during_a_recovery_pays_its_rows_again` and `a_payout_that_cannot_afford_its_void_guards_still_excludes_other_payouts`. All failed without the fix.

## The third fix

| Result | Fix | Test |
|---|---|---|
| A dry run called a pending row `unpaid` | For 6 minutes after a change of the aggregator's key, or if the certificates that show its age cannot be read in 5 s, a row without a receipt is `unknown` | `a_row_that_is_pending_at_a_recovery_is_not_unpaid`, the former expected failure |
| A wallet that held exactly the unpaid rows could not restore its guards, whose amounts reach the file's total (a tester's `payouts/funded_payout_stuck_after_recovery.py`) | The recovery markers replace them. That run reads the guards after its markers have executed, and a new payout reads the markers after its guards, so one sees the other. | `a_wallet_that_holds_only_the_unpaid_rows_finishes_a_payout_without_guards` and `a_new_payout_stops_if_recovery_markers_execute_after_its_look_up` |

**Cost.** The registry does not tell a recovery from a rotation, so `unpaid` is also withheld for 6 minutes after a rotation, and while the source has been paused since one. Once the key has changed, each look-up reads a logarithmic number of certificates.
A new payout makes one more call. Release 0.2.0 ignores the markers.

## Runs that saw different quotas

A pending part overlaps another only if one run signed more rows at an offset than another has executed there. So a payout now has one part size at a time. A run that splits batches executes a *size marker* before its first expiry marker.
After each expiry marker, a run adopts the smallest marked size, and fails while an expiry marker from before that size marker is open.

**Cost.** One more self-transfer under a small quota, and up to three more calls every 2 minutes. A raised quota no longer enlarges a started payout's parts. After the quota is lowered below a batch, a started payout exits 4 for up to 5 minutes.

**Tests.** `a_run_under_a_raised_quota_keeps_the_part_size_of_a_pending_run` and `a_run_under_a_lowered_quota_sends_no_row_while_a_larger_part_is_pending`.

## After another retest

An independent tester, a model, found three more.

| Result | Cause | Fix |
|---|---|---|
| 150 payments for 100 rows (`payouts/payout_overlaps_after_voided_quota.py`) | Single rows depended on a small quota in the registry, and the recovery had dropped that update | They depend only on the key's age |
| `--repeat-of` refused a payout that had finished with recovery markers (`payouts/payout_repeat_refused_after_recovery.py`) | It looked only for that payout's name guards | A paid row also counts, and the repeat restores those guards |
| A mistyped name paid every row again after a rerun, if the cut lay between the name guards and the digest guards (`payouts/payout_digest_guards_stay_void.py`) | A paid row and a name guard were taken as proof of the digest guards | After a key change, a rerun reads them and executes the missing ones (`a_rerun_restores_the_digest_guards_if_a_recovery_kept_only_the_name_guards`) |

**Cost.** On any source, a run that starts or continues within 6 minutes of a key change sends single rows. After a key change, so does a payout that starts while the object store withholds the certificates. The first gap below thus no longer needs a small quota.
It still needs a key change, two pending runs and a recovery within minutes, where the fixed one needed one pending run.

**Tests.** `a_pending_part_overlaps_no_later_run_if_the_recovery_dropped_its_quota`, and the end of `a_wallet_that_holds_only_the_unpaid_rows_finishes_a_payout_without_guards`.

## What stays open

**A run within 6 minutes of a key change, and then a recovery.** Its single rows have no size marker, so they can overlap the pending part of a run from outside those minutes. A marker would close that for a rotation, but each rotation would then
stop a running payout for 5 minutes, and leave it at single rows. It would not help after two recoveries, which void the markers. Release 0.2.0 executes and reads no marker either.

**Another name, after a kill or with an empty wallet.** The recovery has voided the guards, and the pending row is the payout's only operation on the chain. Its id is a hash of the name, which the other run does not know, so it looks like any other withdrawal of that wallet.
Its run cannot add a marker: it is dead, or has no base unit to send. A marker cannot be part of the row's operation, since a withdrawal has no output to its own chain. Ids without the name would pay every unfinished payout of 0.1.0 and 0.2.0 again.
Refusing each payout that has a row equal to a payment since the last recovery would refuse ordinary repeats for ever.

The `known_issue_l30_*` tests are the expected failures.

## An old backup, and a mistaken `--repeat-of`

Independent testers, which were models, found two more cases.

`payouts/payout_pays_twice_after_old_backup.py` paid 150 of 100 rows, and both runs exited 0. The first epoch after a recovery keeps the cut's timestamp, so with a backup of over 6 minutes the recovery looked old,
and the run sent no single rows. Its age now counts from that epoch's checkpoint. Test: `a_recovery_is_recent_although_its_first_epoch_has_the_timestamp_of_an_old_cut`.

Restoring void digest guards caused `payouts/payout_rerun_takes_next_position.py`: a rerun with a mistaken `--repeat-of` took a vacant position, and no later payout of those rows was possible.
A rerun now restores only the first position. **A payout with `--repeat-of` whose cut lies between its name and digest guards therefore stays open** to another name with the same `--repeat-of`. That case has no test.
