# An operation that was committed before a backup began was lost

**Found by** an independent tester, a model, with `recovery/committed_before_backup_is_lost.py`.

**Symptom.** On an idle network with a checkpoint every 5 s, a paused chain's `COMMITTED` operation was `UNKNOWN` after a recovery from a later backup.

**Cause.** The cut was the latest checkpoint, which preceded the command, and a recovery discards what was sealed after the cut's time.

**Fix.** The backup first waits for two more checkpoints. A draft waited for one, which a slow disk may have held since before the command. An aggregator
that is halted or makes no checkpoints is backed up at its last one, because that is when a backup is needed most.

**Cost.** On an idle network, up to twice `idle_checkpoint_interval_ms`.

**Limit.** A busy aggregator has several checkpoints in flight, so its cut can still precede the command by the time of one commit if the copy takes even less.

**Test.** `the_cut_of_an_idle_network_follows_the_start_of_its_backup`.
