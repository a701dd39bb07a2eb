# A34: restore keeps advanced aggregator

**Found by** an independent tester, a model. **Open.** Its expected failures: `leads/host_restore_keeps_advanced_aggregator.py`.

`host restore` keeps an aggregator replica that has run since an earlier restore of that backup, and prints the wrong cut.

**Cause,** by reading. The command does not compare the replica's latest checkpoint with the cut.
