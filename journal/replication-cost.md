# The cost of replicating a small epoch

## Problem

A small epoch's work is mostly waking up. Each of three replicas received a message, woke a thread to sync, and applied the entry
by itself.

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
- The file system's part of a submission runs on the thread that sends heartbeats.
