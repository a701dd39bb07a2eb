# Restarting every replica at once

## Problem

With 300 chains on 32 cores, each of these stopped settlement for about 12 s in `88c5e264`. The goals are 5 s for the first, and a longest transfer of 10 s for the second.

| Fault, 15 s into the load | Where the time went |
|---|---|
| Every chain replica is killed at 160,000 transfers/s | For 4 s the disk read 5 GB at its limit, with up to 800 threads blocked. The busiest chain's replicas listened after 4.3 to 5.1 s and elected at once. Its leader then replayed for 3.5 s, beside 899 other replicas that did the same. |
| The power fails for 2 s at 15,000 transfers/s | Remounting the benchmark's image took about 2 s. For 7 s, 200 to 300 threads then waited for reads through its loop device, and the cores were two thirds idle. |

The guess had been a timeout, because both took the same time. There was none: a start read its whole log, and then all three replicas read the unflushed part again and applied it.

## Options

| Option | Verdict |
|---|---|
| **A start skips the segments that the flushed state covers,** except the last two | The log keeps a minute or more for absent followers, and a flush is about 10 s old. The start of a segment's first entry is only a hint: after any damage or gap, the start reads everything. The cost is that a follower which was absent for over 10 s needs a snapshot, if its leader has restarted since. |
| **A follower on a congested host applies up to 5 s later** | Nobody waits for its state, and it still acknowledges. A handover or a backup ends the delay. |
| Keep the entries in memory from the first read | 2.5 GB of fresh pages, whose zeroing was already the profile's largest item |
| The supervisor starts the busiest chains first | They were first here, and finished last. Spawning all took 1.3 s, which bounds the gain. |
| Flush more often | It shortens only the busiest chains' replay, and those limit the throughput, so they cannot afford more compaction |
| Pace a returning follower's catch-up | Not built: while a zone returned, the p99 of each second stayed below 0.5 s on six local hosts |

## Result

Every chain replica was killed after 42 s at 120,000 transfers/s, when the logs have their full length. One run each, in turn, on one quiet machine. The two changes were not measured apart.

| Build | p99 of the next 5 s | The longest transfer |
|---|---|---|
| `9607d9b6` | 10.6 s | 12.7 s |
| With both changes | 6.7 s | 10.0 s |

On another machine, at 160,000/s, the new build still took 10.7 s. **The goal of 5 s is missed.** What remains is the unflushed log: 5 to 15 s of traffic, which every replica reads and every leader applies, at about a quarter of the time that it covers.
The power loss comes before most chains' first flush, so skipping does not help it: its longest transfer still took 16.4 s.
