# H39: no command reported a closed source's payments

**Found by** an independent tester, a model (`payouts/payout_from_closed_chain.py`).

| Result | Cause | Fix |
|---|---|---|
| A payout's dry run exited 4 without a report | It first read balances, which need the chain's latest epoch to be certified | On a paused or closed source, that error fails only the check of unpaid rows, so the results are written |
| A repeated `transfer --id` exited 4 | A chain with a full pipeline answers no submission | On such a source, the client first asks for the receipt |

**Cost.** Such a look-up waits 5 s for the balances. **Not covered.** A plain `submit`, and a payout with a row in an uncertified epoch.

**Tests.** `a_payout_reports_its_rows_after_its_source_is_closed`, and the script with `--repeat`.
