# A fast clock at `deploy generate` put checkpoint time ahead

**Found by** an independent tester, a model: `deployment/genesis_clock_ahead.py`.

**How it showed.** Checkpoint time was a day ahead of three correct aggregator clocks, and could only slew back by 1%.

**Cause.** The genesis time was the lower bound of the first checkpoint.

**Fix.** The first leader steps back to the median of three clocks, or the later of two, and only an earlier checkpoint bounds a checkpoint's time. Existing logs
replay as before, because no earlier leader proposed a time before the genesis. It costs nothing, and does not repair a network that has already started.

**Test.** `a_genesis_from_a_fast_clock_does_not_set_checkpoint_time`.
