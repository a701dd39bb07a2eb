# Memory

## Problem

After 5 minutes at 300 chains and 15,000 transfers/s, PSS was 8.8 GiB and still rose by 0.1 GiB in 30 s. On 30
chains it rose after 40 minutes. RSS summed to 19.8 GiB, 12 of them the one executable. The limit is 20 GiB,
not growing with history.

## Method

`peak --scale 0.1` (30 chains, 99 nodes), whose quiet chains have about the traffic of those at full scale. A
script read `RssAnon` and `RssFile` of each node every 10 s, and heaptrack followed the replicas of chains 0 and 20.
The nodes saw an empty `/proc/stat`, so they kept their intervals. The machine's load average was 30 to 230, with
disk stalls of several seconds. Each figure is **one run**, and latency is comparable only between simultaneous runs.

## Result

`long-peak --scale 0.1` with fat LTO, both versions at the same time. "After" is `c97643f`, which also has other
changes of that hour, and the [unmapping of code](#the-executables-pages) that was dropped afterwards.

| MB | 60 s | 120 s | 180 s | 240 s | 270 s | 300 s |
|---|---|---|---|---|---|---|
| Anonymous, all nodes, before | 729 | 793 | 832 | 859 | 872 | 886 |
| After | 466 | 502 | 519 | 529 | 533 | 548 |

From minute 2 to minute 5 the growth fell from 93 to 46 MB, so it is **halved, and not zero**. The nodes' CPU time rose from
578 to 596 s. Peak PSS was 902 and 556 MiB, and p99 306 and 305 ms.

## Thirty minutes with an object store

`peak --scale 0.1 --duration-s 1800` with `--offload-delay-ms 60000` at `0dea60a`, one run, at a load average of 30 to 320. It passed every check, with
2.7 million rows and 530 bytes of each in the store.

| Mean of a quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| PSS, MiB | 707 | 816 | 857 | 896 |
| Local disk, MiB | 951 | 1,163 | 1,269 | 1,348 |
| Writes, MiB/s | 15.4 | 15.0 | 15.5 | 15.3 |
| p99, ms | 699 | 1,061 | 3,217 | 4,041 |
| Median of the 7 s intervals' p99, ms | 156 | 125 | 126 | 124 |

| Anonymous MiB, summed | 6 min | 12 min | 18 min | 24 min | 30 min |
|---|---|---|---|---|---|
| Chain 0 | 31 | 37 | 42 | 41 | 46 |
| Chains 1 to 9 | 211 | 231 | 240 | 254 | 257 |
| Chains 10 to 29 | 412 | 438 | 434 | 453 | 470 |
| Aggregator | 41 | 54 | 54 | 60 | 68 |
| Gateways, checkers and relayers | 30 | 30 | 33 | 36 | 35 |

The last quarter's memory and disk are 5% and 6% above the third's. But **memory has not levelled off**: it still rises by 5 MiB a minute, or 3 MiB an hour for
each node. [A later profile](#what-still-grew) has the causes. The typical interval's p99 is flat, so the quarters' p99 comes from stalls. Other programs on the machine
are their likely cause, which one run cannot show.

## What still grew

Two runs of 30 minutes on 6 chains with a store, in which each chain sealed 29,000 to 37,000 epochs, as many as an idle one in a day. A preloaded library sampled
one allocation in each 16 KiB with its stack, and wrote the live ones, `mallinfo2` and `RssAnon` every 30 s. Both passed every check, at a load average of 50 to 350.

The first was `peak --scale 0.02 --rate 400` on `b76444f`. Between minutes 10 to 15 and minutes 25 to 30, **a chain replica's live heap was
level**, at 3,079 and 3,061 KiB, while its anonymous memory rose. There were three causes.

| Cause | Evidence | Now |
|---|---|---|
| The sequencer's filters of the id index | The largest rise of any stack, 47 KiB in the mean of all replicas. It would have continued to 256 MiB. | [Bounded by the rate](../chain/transfer-id-index.md#the-filters-cache): 1 MiB for a quiet chain. No run here reached that limit. |
| The aggregator had no fixed trim threshold, so each arena kept its peak | 7.8 to 14.2 MiB, with a live heap of 2.2. In a run of 20 minutes, a follower with the threshold had 5.0, 6.7, 6.6 and 6.6 MiB, and the other 6.7, 8.7, 9.5 and 10.2. | It gets the chains' thresholds. Its highest rate was not measured again. |
| Free blocks in partly used pages and in glibc's thread caches | The rest, by subtraction | Unchanged |

The second run had the first two changes, and 25 transfers/s from each chain. Three chains had `MALLOC_ARENA_MAX=1`. A sequencer is taken to be the replica with the most threads.

| Mean anonymous MiB of a process, until minute | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| Follower | 5.3 | 6.2 | 6.2 | 6.4 | 6.6 | 6.6 |
| With one arena | 4.5 | 5.4 | 5.4 | 5.5 | 5.7 | 5.7 |
| Sequencer | 9.5 | 12.7 | 13.3 | 13.3 | 13.7 | 13.8 |
| With one arena | 6.6 | 8.3 | 9.1 | 9.2 | 9.5 | 9.5 |
| Aggregator, two replicas | 6.1 | 7.3 | 7.8 | 7.7 | 8.0 | 7.9 |

The last 10 minutes are 3 to 5% above the 10 before. From minute 15 on that is still 1.6 MiB an hour for a follower and 2 for a sequencer, so **these runs do not show
where it ends**. The live heap rose by 65 KiB meanwhile, 56 of them in the block cache, which holds up to 4 MiB, and 19 in the filters. One arena lowers the level and hardly the
slope. It was not adopted, because it was not timed on a busy chain.

## What grew

A quiet follower had 6.7 MB of anonymous memory after 5 minutes, and **1.7 MB of live heap**. So most of it was
freed memory, from the genesis, flushes and compactions, in the arenas of short-lived blocking threads.

No structure was unbounded. But four had a bound in bytes that a quiet chain reaches only after 20 minutes to days,
which looks the same. Live heap on chain 20, in KB:

| Structure | 50 s | 300 s | Old bound | Now |
|---|---|---|---|---|
| Block cache (sequencer) | 302 | 1,023 | 4 MiB, mostly blocks of deleted tables | A store of up to 16 tables gets a new cache with each flush |
| Postings of the partial batches | 36 | 288 | 393 KB | Full chunks are only in the store: 6 KB and one flush interval |
| Balance cache (sequencer) | 784 | 784 | Every balance. The workload adds 38% in 5 minutes, and a table doubles at once. | 45 s of the chain's changes, at least 1,500; the maximum from 10,000 changes/s |
| Merkle map nodes | 27 | Not read | 16,384 nodes a map, 2.4 MB | Above 1,024, a flush drops those that no epoch has visited since the last one |

The checkpoint cache (258 KB) is full after 2 minutes. The overlay and the archive's buffer oscillate. Three channels
of new connections took 384 KB for 96 unused slots, so a TLS stream is now boxed. The heaps of the aggregator and a
relayer had no trend beyond their overlay and buffers.

`lsm-tree` can neither resize nor clear a cache. A small fixed one is no option: it has 128 shards on this machine,
and a shard of 512 KiB / 128 holds no block. So a view opens its tables again with its own cache.

## Freed heap

Anonymous MB of a quiet chain's sequencer and follower, and of all nodes, after 90 s. The variants in the middle
were a preloaded library on an unchanged executable.

| Variant | Sequencer | Follower | All |
|---|---|---|---|
| Before | 8.2 | 6.0 | 810 |
| Fixed mmap threshold of 128 KiB | 6.7 | 4.6 | 633 |
| `malloc_trim` every 7 s | 6.4 | 4.2 | 539 |
| The same with one arena | 5.6 | 3.4 | 454 |
| **Chosen:** `malloc_trim` every 20 s, and the four bounds above | 6.6 | 4.6 | 565 |

At the fixed cadence, all nodes had 1,133, 1,346 and 1,443 MB after 60, 180 and 270 s before, and 919, 1,094 and
1,125 MB after. That run and the table's last row had an earlier balance limit (60 s of changes) and unboxed streams.
The four bounds were not measured one by one: their gain is the growth in the table of structures.

The remaining growth was not profiled again. The likely cause is that
`malloc_trim` does not shrink the top of an arena other than the main one, so each arena keeps its highest burst. On
15 chains, one disk stall raised all nodes from 315 to 411 MB for good. With one arena that was 275 to 310, and with
a trim threshold of 128 KiB (mmap threshold 32 MiB) 276 to 319. Neither was adopted: the first puts a busy
sequencer's threads behind one lock, the second makes it fault each epoch's buffers in again, and neither could be
timed at the highest rate.

## Other allocators

12 chains after 120 s, all at the same time, with Debian's libraries preloaded. CPU time was 85 to 88 s in each.

| Allocator | Sequencer | Follower | All | Page faults |
|---|---|---|---|---|
| **glibc with `malloc_trim`** | 6.6 | 4.6 | 261 | 221,000 |
| mimalloc 2 | 8.1 | 6.1 | 361 | 589,000 |
| mimalloc 2, purging at once | 6.4 | 4.8 | 292 | 756,000 |
| jemalloc | 7.1 | 5.4 | 322 | 312,000 |
| jemalloc, 2 arenas, decay of 1 s | 6.2 | 5.0 | 283 | 331,000 |

Replicas keep glibc. But its arena locks took 45% of a gateway under 240,000 manual claims, and with mimalloc or
jemalloc preloaded that gateway needed 23 to 24 s of CPU instead of 36. So the executable's allocator forwards to glibc
until a process selects mimalloc, which only gateways do. That gain was not measured again with the built-in one.
Linking mimalloc left a replica's memory unchanged (5.3 and 4.0 MB before, 5.2 and 3.9 after). With huge pages, the
three aggregator replicas took 124 MB instead of 14, so the selection disables them.

## The executable's pages

A follower had 18.6 MB of a 31 MB executable (thin LTO) resident, and referenced 5.5 MB in 10 s. The kernel maps a
whole page-cache folio at each fault, 64 to 128 KiB on average here, and hot functions are spread over most of them.

| File-backed MB of a chain replica, fat LTO | Mean of 90 replicas |
|---|---|
| Before | 16.2 |
| `MADV_DONTNEED` on the executable once, 7 s after the start | 14.0 |
| The same every 7 s | 12.0 |
| The executable and its libraries, every 20 s (`fc3687a`; from 15.6) | 11.5 |
| That, with `opt-level = "s"` for deployment, replication, openraft, transport, api and audit | 10.1 |

**Dropped.** The pages stay in the page cache, shared by all nodes, so unmapping frees no memory. It only lowers
the RSS figure, and costs faults and unsafe code. It hardly lowered the peak, probably because that precedes the first
unmapping: 2,084 MiB before and 1,979 after. Its first version also had a race, fixed in `7f1099d`: a temporary file
mapping that the heap reused between the read of `smaps` and `madvise` would have had live memory zeroed.

- `opt-level = "s"` took 604 s of CPU against 596, and was not timed at the highest rate, so it is not adopted. It
  shrinks the executable's code and constants from 19.2 to 17.5 MB.
- `MADV_RANDOM` does not turn off fault-around: 12.8 MB of code against 13.2.
- Packed relocations would save only shared pages of `.rela.dyn`. A non-PIE link would save 348 KB of private
  pages a process, and give up address randomization on public servers. Neither was built.
- Ordering functions by a profile could approach the referenced size, but the list of mangled names would be stale
  after each change. Not tried.

## Cost

With the unmapping, in a profile of 18 replicas at the fixed cadence, page faults, `madvise` and reading `smaps` rose from 1.0% to 4.2% of
the samples. That cadence uses a third of the adaptive one's CPU. Reads of the tables had 155 samples before and 158
after. A first comparison showed 25% more CPU in all, but it set a build without LTO against one with thin LTO, which
only the profile revealed. The effect on the highest rate was not measured separately.
