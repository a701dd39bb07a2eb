# Serving from old epochs without rebuilding one for each request

A receipt or proof from an archived epoch costs a rebuild of that whole epoch: 10 to 30 ms for the busiest
chain after a stall. Three times, that turned into work proportional to requests times epochs. None of it
showed at 30 chains or in the simulation, where epochs are small.

| Found by | Symptom | Cause | Fix | After |
|---|---|---|---|---|
| `floods` | Manual transfers *from* the flooded chain took up to 8.9 s | Repeated claims loaded old epochs, which evicted the fresh ones from the one cache. Honest receipts then queued for the archive. | Recent epochs have their own cache. | The flooded chain's p99 414 ms, and the slowest transfer 1.0 s, on a quieter machine |
| `random-faults`, seed 11, 300 chains | 349,647 of chain 0's exits were certified but not delivered in time | Destinations that catch up are meant to share each look-up. A manual exit left a subscription short of the next epoch's `range_start`, and sharing stopped at a relayer's connection, so each of 299 destinations rebuilt every epoch. | A subscription advances past manual exits, and a look-up serves all connections. | 29,646 unfinished, for the next reason |
| The same trace again | 340,000 withdrawals were credited, but their senders had no receipt in time | Replies lost over several failovers were all retried. Each retry rebuilt its epoch, 80 epochs thrashed a cache of 16, and repeats were limited to 4,000/s. | A batch asks for all of its epochs at once, and a client's concurrent requests share one load of each. The shared allowance for repeats covers a full pipeline. | Passed with no violation |

The trace, its seed and its limits were not changed. The two parts of the last fix were not measured apart.

The first reading of the third failure was a safety bug, because the checker reported credits without
exits and wrong balances. It knows an exit only from its receipt or status, so missing receipts look like
that.

A larger cache was rejected, since any size can be exceeded. Storing each epoch's tree in chunks would make
a proof logarithmic in the epoch's size. It costs every replica more writes for every epoch, and was not
built.
