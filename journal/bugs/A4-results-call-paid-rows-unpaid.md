# The results file called paid rows `unpaid`

An independent tester, a model, found three ways to a wrong results file.

| Trigger | Cause | Fix |
|---|---|---|
| A suspended run ends after another has paid every row | It wrote the statuses of its first look-up | Once a run starts to pay, its other rows are `unknown` |
| A power loss brings back a dry run's file | The rename was not synced | Output files and exports sync their directory |
| A small quota splits a batch | Unpaid rows kept the id of the batch's first part | They get the next part's id, and `unknown` rows none |

A dry run beside a paying run could also replace `unknown` with `unpaid`, which stayed if the paying run was then killed. Now a run
writes `unpaid` only while it has held a lock exclusively since before its look-up, and paying runs share that lock. One exclusive
lock for a whole run was rejected, because concurrent runs are promised to work.

**Cost.** An interrupted run reports `unknown` instead of `unpaid`, until a dry run. A run that is suspended during its look-up keeps
others with the same results file from paying.

**Tests.** `results_call_no_row_unpaid_beside_a_paying_run_or_with_an_executed_id` and
`an_interrupted_run_calls_no_row_unpaid_while_its_signings_are_valid`. Only `payout_results_power_loss.py` shows the missing sync.

## A killed run's operation

A dry run still called a row `unpaid` while a killed run's signing of it was valid. `payouts/payout_unpaid_row_executes.py` delays that signing, and the row is then paid.

| Option | Result |
|---|---|
| Record the expiry in the lock file | Misses other machines and the SDK |
| Infer it from the last executed operation | A resumed run signs before it has executed anything |
| Make each dry run wait 5 minutes | Also waits when nothing is in flight |
| Record the expiry on the chain | Chosen |

Before a run sends a signing, it executes a self-transfer whose id names the payout and the period of 2 minutes in which that signing expires. A look-up asks for the markers from
the source's certified time on. If one exists, rows without a receipt are `unknown`. Rows are signed for 3 minutes, so that ends within the documented 5.

**Cost.** One more certification at the start of a run, and every 2 minutes. Runs of earlier releases leave no marker.

**Tests.** `a_row_is_unpaid_only_if_no_signing_of_an_earlier_run_can_execute`. The two tests above expected `unpaid` right after a kill, which was this bug, and now expect `unknown`.

## A payout that release 0.2.0 started

A developer, a model, checked these, and two independent testers, models, found the same (`upgrades/earlier_payout_reported_unpaid.py`). Their executed rows were always found, since the ids are unchanged. But a killed run's signing has no marker, so a dry run called its row `unpaid` while it could execute.
`payouts/payout_unpaid_row_executes.py` showed that with 0.2.0's executable as its first run.

Now, if the payout's last executed operation has no marker, its other rows are `unknown` for 6 minutes: that release's lifetime, and a minute for the certification that precedes the signing.
So is a payout of this release that was killed before its first marker.

**Not covered.** A run of 0.2.0 that resumes an older payout and has executed nothing yet leaves no trace on the chain.

**Tests.** `without_a_marker_a_row_is_unknown_for_a_lifetime_after_the_last_operation`, which failed without the fix, and `a_row_is_unknown_until_the_period_of_its_marker_has_ended`.
`a_row_is_unpaid_only_if_no_signing_of_an_earlier_run_can_execute` expected `unpaid` for guards without a marker, which was this bug.

**Why no look-up can fix that.** Take two histories that end with the same chain. In one, 0.2.0 has just signed the next row, and that signing is delayed. In the other, nothing has run. Release 0.2.0 repeats its guards first, but a repeat executes nothing,
so every read has the same answer in both, and `unpaid` is wrong in the first. That holds for any payout, because 0.2.0 can also resume one that this release started. Cancelling the signing would take its id, which that row needs.
What remains is never to report `unpaid`, or to make every dry run wait 5 minutes, which is the documented workaround. The gap ends with the last client of 0.2.0.

**Expected failure.** `known_issue_a4_a_row_that_a_resumed_run_signed_without_a_marker_is_not_unpaid`.
