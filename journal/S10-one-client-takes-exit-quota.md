# S10: one client takes its chain's exit quota

**Found by** an independent tester, a model. **Open**, with no fix attempted. `hub/one_client_takes_exit_quota.py` is its expected failure.

While one client kept small withdrawals in flight, another's withdrawal of 200 outputs got only `QUOTA_EXCEEDED` for 20 s. The quota has no share for each client.
