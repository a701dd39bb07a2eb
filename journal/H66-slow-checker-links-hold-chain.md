# H66: slow checker links hold chain

**Found by** an independent tester, a model. **Open.** Its expected failures: `reports/two_slow_checkers_hold_chain.py`.

With slow links to two checkers, a large epoch takes over a minute although a third checker is fast.

**Cause,** by reading. Since the fix of H1, a hedge that is still in transit keeps the lock that later hedges need.
