# Reads of a busy chain

**Problem.** A busy chain's epochs at the peak are under 256 KiB, so they went into blocks of history. A status that missed the 16 recent epochs executed a whole block, on one thread. A page of history decoded a block,
or executed a staged epoch, for each of its entries, and kept nothing. [Shorter large batches](batching-on-host-load.md#one-interval-for-the-host) would have made those 16 epochs a fifth of a second.

| Change | Why | Rejected |
|---|---|---|
| An epoch of 16 KiB, about 46 items, is archived alone | One item or proof is then read without the rest, and no replica executes it again. It stored 198 MiB against 193, in runs that also differed in their reads. | Random access within a block: a new format, whose witnesses exist only by execution |
| Decoded items of certified epochs are cached, up to 262,144, until 3 s after the last read | Busy wallets' pages share their epochs | Caching pages: each new epoch changes them |
| Recent epochs stay for 2 s, or for 25 s while over 200 reads a second need older ones | Only a chain that is read pays the memory | Always 25 s: about 800 MB at the peak, by arithmetic |
| The short lane runs up to six batches at once, for a backlog on a host with a spare core | One thread makes too few proofs from the archive | Reads from followers, which need a lease of their own. Not built. |

## Measurements

A model made these, one run each, on 16 cores of a quiet machine, of which 6 ran 1,000 reading clients. The trace is `one-source --rate 4500`: chain 0 sends to 15 others, with bursts of four times the rate, **of reads too**.
A status reads chain 0 and a destination. Half of the balances and pages are of chain 0. Without reads, settlement had a p50 of 60 ms and a p99 of 98 ms.

"Before" switches off the first and last change, and for pages the cache too. So no change's gain was measured alone. The runs of statuses passed every check, and the others skipped the final audits.

| Read | | Offered a second | Answered a second | p50; p99 | Settlement's p99 | Chain 0's sequencer |
|---|---|---|---|---|---|---|
| Pages of history | Before | 9,000 | 4,052, and half failed | Over 10 s | 227 ms | 1.35 cores |
| | Now | 9,000 | **9,068**, and 27 failed | 0.24; 8.0 s | 328 ms | 1.33 cores |
| Statuses over 30 s old, in the last 10 s | Before | 2,250 | About half failed | 1.8 s for the median | 105 ms | |
| | Now | 13,500 | **All but 6** | 1.9; 7.1 s | 706 ms | |
| Statuses under 5 s old, in the first 30 s | Now | 13,500 | All | 19 ms; 1.4 s | | |
| Balances | Now | 36,000 | 31,697 | 5.1 s for the median | 239 ms | 0.84 cores |

**The goals are missed:** 50,000 balances, 20,000 old statuses and 5,000 pages a second of one chain, with settlement's p99 within 20%. Chain 0 served about 16,000, 13,500 and 4,500, and settlement's p99 was two to seven times its usual.

- The gateways took 200 to 450 µs for a read, as for [any unary call](../network/shared-chain-stream.md#the-cost-of-a-unary-call), and the bursts saturated their eight client threads. Settlement's streams share those threads.
- The sequencer took about 50 µs for a balance, mostly on its main thread by the study of 0.3.0. That caps one chain at 20,000 to 30,000 calls a second. A batch's calls could share one confirmation of leadership and one read.
- A quiet destination's old credits are still in blocks, of which it caches 16 MiB.

## Reads on other threads

Pages of history took 53% of their CPU time on the sequencer's main thread, although their look-ups ran on others: a call's futures, cached items, copies and encoding.

| Option | Verdict |
|---|---|
| **Poll a whole batch's future on a blocking thread,** each time that it is woken | Chosen, for 8 or more reads on a host with a spare core. The calls' code stays the same, and the simulation runs it. A poll can outlast its term, so its replies are dropped once the phase has changed. |
| A second, synchronous implementation of each read on one snapshot | Rejected by reasoning: each rule of linearizability would be written twice |
| A runtime of its own for reads | Rejected by reasoning: a thread for each of thousands of replicas, or a second mechanism that starts and ends threads |
| Followers serve certified answers | Not built. Balances, pages and "absent" all need the leader, so it would help only old statuses. |

A gateway now spaces a batch of reads by 4 ms behind an unanswered one, because each batch costs a round trip to a follower. A lane's batch may also have up to eight times its nominal cost if the last one was that much faster:
a search of the wallet index is charged 1 ms, so each page had its own snapshot. [The measurements](../network/unary-path.md#measurements) cover these changes together.

## Old statuses in blocks

On a quiet machine, 20,000 old statuses a second had a median of 2.4 s. A profile on a busy machine showed nothing, because its slower epochs had 94 items and were archived alone. At 34 items an epoch, they go into blocks, and the
sequencer spent its time decoding those. Each status decoded its block to confirm the transfer id, shared with no other call. Only 16 rebuilt blocks then stayed in memory.

| 700 transfers/s for 100 s, and 2,800 old statuses a second for the last 8 s | Answered a second | Failed | p99 |
|---|---|---|---|
| Before | 679 | 17,516 | Over 10 s |
| A single look-up joins the shared load of its block, and reads of single items keep 64 MiB of witnesses | 2,869 | 0 | 1.5 s |

That is one run each on four cores beside compilers, with both changes together. Subscribers keep the small cache, because they would fill the large one in passing.

On a quiet machine, `old-statuses` then answered 19,882 of 20,000 a second and none failed. The median was 1.2 s and the p99 4.0 s, against 2.4 and 8.4 s, so **the goal's p99 of 1 s is still missed.** Settlement's p99 rose from 85 to 98 ms.
[More threads for a gateway](../../experiments/quiet-chain-bypass/gateway-threads.patch) did not help `balances`: 36,100 of 50,000 a second, against 46,400 on another such machine. They were reverted. The next suspect, for
both, is the limit of two threads that poll a sequencer's reads.

**A limit also remains** for statuses that are spread over more than about 200,000 transfers in small epochs: each miss rebuilds a block, on one thread. Further threads would multiply about 130 a second by the spare cores, and
were not built. Followers that serve certified answers would triple it. Only random access within a block removes it.
