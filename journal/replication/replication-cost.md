# The cost of replicating a small epoch

## Problem

A small epoch's work is mostly waking up. Each of three replicas received a message, woke a thread to sync, and applied the entry
by itself.

## Each change's own gain

`peak` at scale 0.04 (12 chains, about 1,770 epochs) for 7 s, on a release build of `911f30f` with a switch for each row. The rows ran
alternately, three times, on a 32-core virtual machine with a load average of 42 to 97 from other work, so the counts are more
reliable than the times. `perf stat` covered the 36 chain replicas, and not the kernel's own threads. Each row adds to the one above.

| | Context switches an epoch | CPU an epoch, ms | p99, ms |
|---|---|---|---|
| Each replica applies each entry on Raft's thread | 32.3, 31.2, 33.2 | 4.11, 4.34, 4.25 | 130, 115, 126 |
| Applying on a blocking thread | 39.4, 40.0, 37.8 | 4.19, 4.27, 4.39 | 117, 124, 119 |
| Followers apply in batches | 35.0, 36.3, 35.5 | 4.07, 4.01, 3.83 | 120, 161, 112 |
| A lazy third replica (**the default**) | 32.3, 33.2, 32.9 | 3.88, 3.70, 3.83 | 123, 124, 121 |
| io_uring | 21.0, 21.4, 22.2 | 3.49, 3.55, 3.31 | 207, 111, 222 |

By the means, batched applying saves 7% of the replicas' CPU, the lazy replica 4%, and io_uring 9%. Applying on a blocking thread costs about 1%.
It stays, because a read that misses the page cache of a stalled disk would otherwise stop the replica's heartbeats.

A first attempt ran six such clusters at once, to give them the same noise. That saturated the disk, and showed nothing except that the
io_uring cluster had the worst median in all three rounds (194 to 370 ms, against 121 to 207 ms with the default).

## Followers apply in batches

A follower hides the leader's commit index from Raft for 500 ms or 96 KiB. A new leader commits an entry of its own, which applies
everything before it, so nothing has to be drained. A backup, and a leader that looks for a successor, suspend the batching.

## An eager or a lazy third replica

The follower that acknowledges first gets each entry at once, and the other every 150 ms, which is short enough to replace its
heartbeats. A commit then waits for the slower of two syncs, not the second of three. When it takes twice its average, at most 25 ms, both
followers are eager for 150 ms, so a noisy disk or a distant zone falls back to the eager design.

The lazy follower usually has the shorter log. If it is the first to campaign after the leader's crash, its pre-vote now starts the
other follower's campaign, which otherwise waited 200 ms.

## A sync thread or io_uring

`use_io_uring` submits one `RWF_DSYNC` write from the replica's own thread. Two hazards came with it:

- A write can complete after its process was killed, and after the directory's lock is gone. The ring therefore holds a lock on
  the segment, for which recovery waits.
- The file system's part of a submission runs on the thread that sends heartbeats. The guess that a stalled disk would block it was
  wrong for `fsfreeze` on this kernel: the leader handed over after 401 ms, with the ring and without.

It was off by default because of its tail latency here, and is [on since a second measurement](replica-cost.md#io_uring). The cause was not traced; the kernel's worker threads, which complete such a write,
may have waited for a CPU.
