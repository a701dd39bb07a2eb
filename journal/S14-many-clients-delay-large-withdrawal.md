# S14: many clients delay large withdrawal

**Found by** an independent tester, a model. **Open.** Its expected failures: `hub/many_clients_starve_large_withdrawal.py`.

Beside 20 clients that exhaust the exit quota, a withdrawal of 1,000 outputs waits for over a minute.

**Cause,** by reading. Not traced. The fix of S10 was measured beside one client.
