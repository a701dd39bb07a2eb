# Replication

## Problem

900 replicas in 300 groups share 32 cores and one disk, and each group commits about 10 entries a
second. Messages, wake-ups and syncs per entry are the system's largest fixed cost. openraft 0.10.2
supplies the protocol; the log, network, flush and failover are ours.

## Measurements

One group on loopback with real files, one current-thread runtime a replica, in one process.
Release build without LTO, three concurrent runs, on a 32-core VM with a load average of 83 from
other jobs, so the times are pessimistic. CPU is the sum of all three replicas, kernel included.

| Load | CPU | Commit latency, p50 |
|---|---|---|
| Idle | 3.5 to 4.8 ms a second | |
| 1,000 B every 100 ms | 2.3 to 2.9 ms an entry | 1.9 to 2.0 ms |
| 1,000 B every 25 ms | 2.0 to 3.0 ms an entry | 1.8 to 2.0 ms |
| 1 MiB every 100 ms, archived and flushed | 22 to 23 ms an entry | 16 to 18 ms |

- 80 entries at 100 ms intervals took 160 append requests and no heartbeats.
- A new leader was ready 46 to 58 ms after the old one's runtime was dropped, closing its sockets.
- The profile of the small entries is flat: 43% kernel, mostly task switches, and no user-space
  function above 1.4%. The next gain is fewer task wake-ups inside openraft, or a dedicated Raft core.

The alternatives below were rejected by reasoning, not by measurement.

## Messages

- openraft sends an empty append after each commit. The append connection drops those, and the
  commit index rides on the next append or heartbeat. An idle follower applies up to 450 ms late.
- Appends are pipelined, 8 deep, on a connection of their own. Sequential calls would add up to a
  round trip to each entry, and heartbeats would wait behind 8 MiB entries.
- A follower waits for the leader's lease **plus** an election timeout: 1.4 to 1.8 s by default.
  Shorter timeouts would cause elections on a loaded machine. Instead, when the append connection
  closes and a new one fails, a follower drops the lease and starts a pre-vote. That is safe because
  no read uses the lease.
- A leader without a quorum falls silent in alternating periods (`quorum_loss_probe_interval`), so
  one that can send but not receive gets replaced.

## Log

- Segments are zero-filled, [sparse](../chain/disk-writes.md) or recycled in the background and written with `O_DIRECT`: a batch is
  one write and one `fdatasync`. They start at 256 KiB and at most double, up to 16 MiB, to last
  about 10 s. A batch that does not fit while no segment is ready extends the file.
- Each entry record names its predecessor, so truncations and purges write nothing, and whatever
  recovery reads is a valid Raft log. The checksum covers the segment's number, which invalidates
  a recycled file's old records. Each start opens a new segment, so a torn tail is never extended.
- **State that is ahead of the log is kept.** It holds only committed entries, so the log restarts
  after it. Discarding it would force a snapshot of the whole history. The same rule recovers from a
  crash between a snapshot's install and the purge of a conflicting tail.

## Flush and purge

A flush starts after 0.5 to 1.5 times 2 MiB of log or state, waits for the local log's sync, and is
the replica's snapshot. Applying waits when 8 intervals accumulate behind a running flush. The log
behind the flush is kept for 60 s, up to 64 MiB. A bound in bytes alone would be either seconds for
a hot chain or tens of gigabytes for 900 quiet replicas.

## What failed

- The leader waited out the 10-minute install timeout when a follower lost power during a snapshot.
  The crash-at-every-step test and random schedule 95 found it. The connection now has keepalives.
- The role was derived from openraft's metrics, which are empty at first, so a restarted replica
  reported `Uninitialized` for a moment. It now asks the log.
- A dropped replica sometimes kept its directory locked: applying waited for a flush, which waited
  forever for the stopped log writer. 15 of 80 loopback runs hung; with an error instead, 0 of 80.

After the first two fixes, 405 random fault schedules passed.

## Known limits

They are listed with [the assumptions](../testing/raft-and-storage-assumptions.md#limits-that-remain).
