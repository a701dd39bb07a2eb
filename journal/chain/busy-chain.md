# A busy chain's serial epochs, and the disk at 200,000 transfers a second

**Problem.** One chain fills, replicates and applies one epoch after another. On separate machines it sent at most
58,000 exits a second, and on one machine 200,000 transfers/s had a p99 of 3.0 s, although the CPUs were not always busy.

This describes release 0.1.0. [chain-throughput.md](chain-throughput.md) continues it.

## What the profile said

The earlier plan was a fill without the state's lock and two uncommitted epochs, because applying was thought to be
the longest step. A profile of the busiest sequencer at 200,000/s showed that **filling** was longer, and that most
of it was table reads:

- After each election the balance cache loaded 16,384 rows an epoch. 1.2 million balances took 73 epochs, and every
  miss meanwhile cost about 10 µs under the lock.
- Each flush voided the look-ups of transfer ids that the verifier had made, so the fill repeated them one by one.

Over all chains, 16% of the samples were the kernel allocating pages, 41% of those for the archive's page cache.

## Options

| Option | Verdict |
|---|---|
| Several uncommitted epochs, and a fill without the lock | Not built. It needs a link to the parent other than its header's hash, and more state that a failover must discard. |
| Reading balances in the verifier | Not built. The verifier cannot see the cache, so it would read every balance. |
| Loading the cache in a background task | Not built. Half of a load is inserting, which would stay under the lock. |
| **Doing each step's independent parts on up to six threads** | Chosen. The order of epochs, and every guard, stay as they are. |

## Each change's own gain

One chain with 1.2 million balances and a cold cache is offered 130,000 withdrawals a second for 7 s. The figure is
the rate over its full epochs. The machine was running compilers (load average 46 to 250), so only large
differences count.

| Build | Exits a second | p99 |
|---|---|---|
| `164881a` | 80,000 and 65,000 | 7.6 and 8.6 s |
| Parallel prefetch and apply, exact buffers, eviction of archive pages | 101,000, 92,000 and 97,000 | 5.4, 6.2 and 5.1 s |
| The same, and a cache of 16 shards that load in parallel (`7ccaa86`) | 127,000, which is the offered rate (one run) | 1.1 s |

The shards cut a full epoch's fill from 69 to 39 ms, averaged over the run. Applying takes 28 ms. The parts of the
second row were not timed apart. With eviction, page allocation is no longer among a profile's first 22 entries.

| Other change | Gain |
|---|---|
| mimalloc in gateways | 36 to 23 s of gateway CPU for 240,000 manual claims, with a preloaded library (one run each) |
| Calls pass in groups of 64, and small jobs collect for 4 ms | They answer a [collapse on separate machines](../measurements/cluster-limits.md) that 80,000 manual claims a second did not reproduce on one. There they changed neither CPU time nor latency. Their gain is not separated from the gateway's merging. |

## The disk

With these changes 200,000/s had a p99 of 1.7 s for 30 s, but 60 s runs had 5.4 s, 9.0 s, and once 60 s with unfinished
rows. Each stalled between seconds 46 and 60. In the two that were watched, a thousand threads were waiting for the disk.

| Guess | Test | Verdict |
|---|---|---|
| The disk throttles after 40 GB | 50 GB of direct writes at 840 MB/s | No stall, but [a later test](disk-writes.md) shows that it does |
| Deleting tables blocks it with discards | 2,000 files of 2 MiB deleted at once | The slowest sync took 76 ms |
| All replicas compact together | The disk's counters every 2 s | **Yes.** Discards of deleted files rose from about 60 to 300 to 500 MB/s after second 44, and writes from 800 MB/s to the disk's 1,000. |

Every replica flushes about every 10 s and compacted at its fourth flush. Each store now takes a threshold from 4
to 12. That spreads the first compactions over two minutes, and halves their number. A look-up of an absent key
checks more filters. In a 60 s run, part of any gain is that most replicas compact after it.

| Seed | p99 with one threshold (`3198666`) | With spread thresholds (`7058301`) |
|---|---|---|
| 61 | 59.8 s, with missed deadlines | 2.1 s |
| 62 | 5.4 s | 1.3 s |
| 63 | 9.0 s | 8.7 s, with the same stall from second 51 |

The runs did not alternate, and other guests' load differed. So the change helps, and is not enough: the nodes must
write less. A run writes 50 GB, of which the archives are 21. The logs' files hold 14 GB, and a quiet chain writes each
byte of them twice, first as zeros, until its segments are recycled after 60 s. [disk-writes.md](disk-writes.md) continues from
here.

In the worst run, five chains (0, 12, 40, 68 and 132) had no certificate for 20 s, and 46,000 rows were unfinished. No
answer was wrong. The logs were not kept. The likely cause is that no election could finish while syncs were slow:
see [slow-disks.md](../replication/slow-disks.md).
