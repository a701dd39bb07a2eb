# H30: a large batch exceeds the call timeout

**Found by** an independent tester, a model. **Open**, with no fix attempted. `chain/large_batch_exceeds_call_timeout.py` is its expected failure.

At the 10 s cadence, a batch of 5,000 operations to one chain takes 50 s, and took 10 s in 0.2.0. The fix of A11 caused it: `submit_in_order` waits for the certificate of each 1,000 operations,
although their execution would be enough. That fix is kept, because A11 gave a wrong final error and this is a delay.
