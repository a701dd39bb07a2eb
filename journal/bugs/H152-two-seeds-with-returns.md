# H152: two seeds with returns failed

**Found by** a batch of 1,500 seeds of the simulation with `--returns`. Both replayed on 8a118d00, and both are faults of the simulation.

| Seed | Trace | Change |
|---|---|---|
| 50003509 | The fault `change_quota` lowered the burst to 100 exits, and the spam then sent a withdrawal of 1,000 outputs. `REQUEST_TOO_LARGE` is the documented answer, and the check had no rule for it. | The error is justified only if the registry has given that chain a burst below the withdrawal's outputs |
| 50003177 | After a suspension of the aggregator, checkpoint time lagged, and operations waited with "may have passed" until 252.7 s. Their writes then went on, one step in each 10 s slot of a chain at the fixed cadence. The check at 277 s saw neither a finished workload nor a retriable error in its last 20 s. | If an expiry was undecided in the last 50 s, the remaining steps get the usual time, without the operator |

The first guess for the hang was a deadline that could not be judged. Printing the last minute's calls showed that every request was being answered.
Both seeds pass with these changes, on the product's code of that commit.
