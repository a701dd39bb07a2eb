# A37: page token survives recovery

**Found by** an independent tester, a model. **Open.** Its expected failures: `cli/history_follower_skips_after_recovery.py`.

A history page token from before a recovery skips certified entries without an error.

**Cause,** by reading. A token names a height, but not that epoch's hash.
