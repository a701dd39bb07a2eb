# H67: rewritten log hides intact entries

**Found by** an independent tester, a model. **Open.** Its expected failures: `storage/rewritten_log_hides_intact_entries.py`.

After all three replicas have filled gaps in their logs, one more damaged entry on each leaves them all `rebuilding`.

**Cause,** by reading. The repair writes the log as one batch, so one flipped bit hides all of its entries.
