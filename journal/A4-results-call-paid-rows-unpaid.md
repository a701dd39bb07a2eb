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

`unpaid` still describes one moment. A run on another machine, or a killed run's operation for 5 minutes, can pay the row later.
The chain has no record of a signing, so a client cannot know that.

**Cost.** An interrupted run reports `unknown` instead of `unpaid`, until a dry run. A run that is suspended during its look-up keeps
others with the same results file from paying.

**Tests.** `results_call_no_row_unpaid_beside_a_paying_run_or_with_an_executed_id` and
`an_interrupted_run_calls_no_row_unpaid_until_it_looks_them_up_again`. Only `payout_results_power_loss.py` shows the missing sync.
