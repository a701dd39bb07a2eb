# L25: cut precedes backup

**Found by** an independent tester, a model. **Open.** Its expected failures: `leads/committed_before_backup_is_lost.py`.

With a long `idle_checkpoint_interval_ms`, an idle network's cut can precede `deploy backup`, so a recovery loses an operation that was `COMMITTED` before the command.

**Cause,** by reading. The cut is the latest checkpoint, however old.
