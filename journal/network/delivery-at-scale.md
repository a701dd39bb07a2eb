# Delivery at scale

## The problem

[On 24 hosts](../measurements/after-pushed-delivery.md), [pushed delivery](pushed-delivery.md) had the longest tail (H126). At 1,000 chains the rows of one destination waited for the end of the load.
At 4,000 chains the stage `delivery` had a p99 of 53 s, and in a later run `destination_commit` had one of 46 s. The same 54 s appeared with 80 chains on four
saturated cores, in a run with 127 changes of leader. No thread of delivery was busy in the profile of the 24 hosts.

## Causes

Each was found by reading the code against those figures, and then reproduced. The times are simulated. A read of the history takes 50 ms there, as an assumption about a busy
chain, which gives a snapshot only between two epochs. Each row is its own test, so it shows that change alone.

| Cause | Change | Before | After |
|---|---|---|---|
| A source's new sequencer read its history once for each gap that a destination listed, one at a time and the oldest first. Nearly all are manual exits or the empty end of a pair, and the lost exits come last. | One read of the index trims 2,048 gaps, the latest first. A busy source stores its progress every 2 s instead of 30. | 39 s behind 400 gaps | Under 0.2 s |
| Every repeated bundle needed such a read, and waiting counted against the budget for look-ups | A source keeps its unacknowledged epochs in memory. A look-up continues in the background after 10 ms instead of 250. | 6.6 s for 3 s of lost epochs | Under 0.2 s |
| A backlog's credit included the new exits in flight, so it got none beside a busy pair with slow commits | It is counted apart, and keeps up to a quarter of a full window | 4 s of backlog had not drained after 7 s | Drained |
| A destination served its sources in equal shares, so one that sends a quarter of the load got one share of 4,000 | Half of the cost goes by arrival | Served for 1 step of 200, by calculation | 160, as all others |
| A bundle of 1,000 adjoining exits counted as 2,000 updates of the maps | Its runs and new tokens count | It sealed an epoch at 1,300 small bundles, by calculation | 3,300 |
| A relayer on a slow host was never silent, so it kept its sources | They probe it and another at the same time | 110 ms throughout | At most 30 ms after 5 s |
| A subscriber that was 16 epochs behind read the archive one epoch at a time, with two waits for a thread each. Its pages were sized by the witness, which small bundles make four times larger. | 16 reads at once, pages by their transfers, and 64 cached epochs from 32 KiB on | 4.2 s for 160 epochs, at 20 ms for each wait | Under 1.6 s |

**The first run's tail was probably not delivery.** Its five stages in the nodes add up to 0.4 s on average, and none has a p99 above 0.7 s, while that destination's
median was 19 s. A subscriber that stops at second 12 and catches up after the load gives both that median and the `60 - t`. The run's raw data is gone, so this is an inference.

### Not built

| Option | Why not |
|---|---|
| Replay at the relayers | A source's memory serves a lost relayer and a lost destination alike, and holds each epoch once |
| Pull beyond an allowance | No run showed a destination that could not read what was pushed. Its queue was limited by commits on slow followers. |
| Relayers by destination | On paper, 300 epochs of one checkpoint take 2,750 messages that way, and 2,100 by source with a pause |
| Only arrival order at the destination | One source could delay all others by its window (P6) |

## Budgets against the growth target

600,000 transfers a second, of which one chain sends 27% to 4,000 destinations and one receives 40%. The needs are estimates, but for the first.

| Budget | Need | Was | Now |
|---|---|---|---|
| A source's bytes at one relayer | 41,000 bundles a second (measured), which count as 65 MB | 64 MiB/s | The same, at each relayer of its zone |
| Notices and answers at one gateway | 300,000 a second | All at the first | A third at each |
| Gap reads of one destination | 15,000 a second | 20,000, and 128 for each turn at the lock: about 6,000 | 52,000 at each gateway and two for each credited run; up to 4,096 a turn |
| Credit window of the busiest pair | 65,000 exits a second | One second of the source's quota | The same |
| Claim budget | The source's rate, and a backlog of 5 s | Its quota, with a burst of 20 s | The same |
| Messages from one relayer to one sequencer | 3,000 a second | 20,000 | The same. A busy relayer sends at most about 50. |
| Relayers | 250,000 bundles a second, at 35 µs (measured without the pause) | One for each 32 cores: 8, with 1.1 cores each | The same. After a zone's loss each needs 1.7 of its 4 threads. |

## The cost of a bundle

One release build of [a test](../../experiments/bundle-cost/bundle-cost.patch), in CPU time for a bundle of one exit, with 2,000 sources or 4,000 destinations. The machine was busy compiling,
and the same executable differed by up to 80% between runs. These are from the quietest. They include the exit's own cost, and neither sockets nor the relayer.

| Node | Stage | µs |
|---|---|---|
| Source's sequencer | Bundling; encoding; notices; acknowledgements | 6.8; 0.6; 1.2; 0.8 |
| Each of its three replicas | Cursor and index, beyond a transfer's own cost | 3.3 |
| Destination's sequencer | Decoding; queues; verifying; executing; sealing; applying | 1.1; 2.2; 3.1; 2.8; 2.1; 3.0 |
| Each of its two followers | Applying | 3.5 |
| Each of its replicas | Flushing | 0.5 |
| Checker | The destination's witness | 3.1 |
| **Sum** | | **45** |

Such a bundle adds 270 bytes to the log and 377 to the witness. So **20 µs is missed.** It does not limit the growth target: 25,000 bundles a second into one chain take 0.4 cores of its
sequencer, and no serial stage exceeds 3.5 µs. The busiest source's main thread spends 0.4 cores, and stalls for up to 65 ms once a second to build its notices.

| Change, run beside the old build on the same two cores, twice | Before | After | |
|---|---|---|---|
| Merging a checkpoint's paths without a tree: sealing | 4.9, 5.1 | 3.7, 3.7 | Kept |
| [Folding all proofs of a chunk by height, in lanes, and each checkpoint once](../../experiments/bundle-cost/batched-proofs.patch): verifying | 4.7, 4.8 | 4.7, 4.8 | **Dropped** |
| The same at the checker, where unchanged stages moved by as much | 5.7, 6.1 | 5.3, 5.3 | Dropped |

The wrong guess was that a bundle is mostly its hashes. They fell from 2.6 to 1.4 µs, and walking the proofs to schedule them took 1.7: the SHA instructions' latency had hidden
that walk's mispredicted branches. The profile is otherwise flat, and mostly cache misses.

A relayer that sends over 2,000 messages a second now pauses after each one to a destination. [A fixed pause](delivery.md#measurements) had saved nothing at a low rate, and a fifth of the chains' CPU at a high one.
On paper the growth target gets a pause of 16 ms, and half of the messages. On 24 hosts at a quarter of that, the relayers sent 1.15 messages for each bundle,
receipts included, so the pause saves little there. No run was without it.

## Restored guarantees

| Guarantee | How | Cost |
|---|---|---|
| Unrequested exits never leave their source | Relayers list the chains that have had a filter. Before an idle pair's first bundle to one of those, the source has the relayer compare the filter's hash. | One round trip to the relayer, for those destinations only. A table of every filter in every sequencer would cost the square of the chains. |
| A greedy relayer delays a catch-up to at most 450 ms | The 2 s came from a new sequencer's notice, which took whichever relayer answered first. It is repeated through the preferred one. | |
| No repeated bundle is verified | The destination remembers what it has queued, and each source's last 16 credited ranges | A relayer is still left only after a window of repeats, because an honest one can repeat too |
| Acknowledgements keep up with alternating exits (H125) | Each credited run pays for two gap reads, and a notice holds 16,384 ranges | They still fall behind above that rate, which is beyond the default quota. Two runs on 80548076 found no effect for users: after 2.5 million accepted exits in 57 s, the last was credited within 1 s. So was a new one after the source's sequencer was killed. |

## Spam and floods

Release builds, with 12 chains and 600 transfers a second for 25 s, but the full rates of spam and floods. The four cores were saturated and shared with compilers, and the data was on tmpfs.
So these runs cannot show the limits, which are for 32 cores. Each passed every check of an answer, a balance and a deadline.

| p99, s | `f8a2e600` | `196de413` | `416a6585`, with 25 to 34% of the CPU stolen |
|---|---|---|---|
| `peak` | 0.24 | 0.30 | 0.65 |
| `spam` | 0.79 | 1.35 | 0.63 |
| `aimed-spam` | 0.70 | 0.88 | 0.82 |
| `floods`, to the flooded chain | 2.1 | **11.6**, and 8 to 26 in three runs beside a test | 0.84 |

That regression was outside delivery. The credits were certified on time, and the subscription's polls waited 4 to 5 s behind the flood's claims on the gateway's one connection to the chain. `70ac66fe` has fixed that.

## On 24 hosts

`growth` at a quarter of its rate, once with `f8a2e600` and once with `196de413`. The second build has many other changes, and the hosts' speeds differed, so this is no controlled comparison.

| | Before | After |
|---|---|---|
| Unfinished transfers | A third | None |
| Stage `delivery` into other chains than the busiest, mean | 641 ms | 53 ms |
| Credits a second of the busiest destination, which was offered up to 60,000 | About 12,000 | About 40,000 |
| Its bundles that were repeats | Not counted | 12 |

That sequencer's host lost 46% of its CPU in the second run, and two fifths of its profile were fresh pages. The next entry was the executor's search of each unapplied epoch for each exit. It now searches
once for each bundle, which is unmeasured.

## What stands in the way

- **240,000 credits a second into one chain is not reached.** In the first of those runs, the busiest one sealed 3.3 epochs of 3,100 credits a second, on 0.4 cores, because both followers were on slow hosts. An epoch holds at most 3,300 runs,
  and 8 are uncommitted at a time.
- **Half of a bundle is the state transition,** which six replicas and two checkers repeat. A small epoch's block of history executes it a second time. The two position indexes take 1 to 1.5 µs
  on each replica, and appending them once an epoch needs a new stored form.
- **A source walks every range of every pair each second.** With acknowledgements that take 10 s, that stalls the busiest source for 200 ms. Joining adjoining ranges would halve their number.
- **A destination's queue is bounded only by its sources' windows,** and all of it is sent again after a failover.

A model wrote the code and the tests, and did the reading.
