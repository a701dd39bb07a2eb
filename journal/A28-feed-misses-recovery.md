# A28: the deposit feed misses a recovery

**Found by** an independent tester, a model. **Open**, with no fix attempted. Expected failures: `sdk/feed_waits_on_discarded_history.mjs` and `sdk/lagging_feed_hides_recovery.mjs`.

Both are gaps in the fix of A22. The feed compares its hash only at the next height, so it reports nothing while the new history is below its cursor. And `writeLine` does not compare
existing bytes, so a lagging second feed overwrites the void line and its hash.
