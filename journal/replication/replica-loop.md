# Fewer tasks and threads in a replica

A model wrote and measured this.

**Problem.** At `peak` the nodes take 1,151 µs for a transfer, against a goal of 570, and write 11.2 kB, against 6. 300 idle chains take 0.93 cores, against 0.45.
[openraft stays](raft-gate.md), so only what is around it can be joined.

**Result. All three goals are missed.** Both followers take 11 to 23% less CPU, a chain's replicas poll 15% fewer tasks, and they have half the page faults. The leader's CPU and the written
bytes did not change measurably. Followers were a quarter of the nodes' CPU at full size, so this computes to 3 to 6% of it. Full size was not measured.

## Method

Release builds of `f8a2e600`, and of that commit with only these changes and [the compaction](../chain/sequencer-compaction.md), ran at once on two cores each. The trace was `peak` with 6 chains and
300 transfers/s, of which 36 s count. Every run passed its checks. Compilers saturated the machine and the hypervisor took up to 40%, so an epoch took at least three times its quiet CPU time.
The benchmark's 130 reads a second do not shrink with the trace, and each costs a round of heartbeats. So counts are higher than at full size, and only ratios matter.

| For an epoch: before; after | Run 1 | Run 2, cores swapped, in a stall | Run 3, with a breakpoint on each poll |
|---|---|---|---|
| Epochs/s | 94; 92 | 17; 18 | 78; 82 |
| Both followers, µs | 2,002; **1,775** | 11,722; **8,971** | 2,818; **2,231** |
| Leader, µs | 4,089; 4,342 | 17,339; 15,652 | 5,655; 5,374 |
| Gateways, which hardly changed, µs | 2,102; 2,263 | 11,707; 11,394 | 2,217; 2,100 |
| All nodes, µs a transfer | 3,820; 3,834 | 2,922; 2,761 | 3,734; 3,629 |
| Page faults of the followers | 14.6; 7.7 | 35.9; 22.2 | 15.7; 7.7 |
| Page faults of the leader | 8.5; 4.9 | 23.9; 17.3 | 9.1; 5.4 |
| Task polls of all three replicas | | | 132; **111** |
| Their context switches | | | 29.4; 27.3 |
| Written, kB | 52.7; 52.6 | 84.6; 81.1 | 52.0; 51.8 |

A devnet of 20 idle chains, without reads, ran twice likewise. Both followers took 1,586 and 2,701 µs a second before, and 1,274 and 2,350 after. The leader took 1,836 and 2,541, and then 1,730 and 2,734.

## Each change

The machine could not resolve the CPU time of one change, so each has the count that only it affects. A count from the code was not measured separately.

| Change | Its own gain | Source |
|---|---|---|
| `InlineChannel`: the follower's task, and openraft's replication task, do the append connection's IO | 2 polls and a channel on each side of an append | The code |
| `RUNS_HANDLERS_INLINE` for heartbeats, pings and votes | A task and 2 polls of 4 for a heartbeat | The code |
| openraft's watcher of removed leaders is off | A poll and a copy of its metrics for each append and heartbeat of a follower | Its source |
| These three, and no wake-up for what a connection queues while it reads | Nearly all of the 21 polls above | Measured together |
| The ring locks and registers a segment once | 2 of the 6 system calls of a sync | `strace`: 15 `flock` calls in 15 syncs, then none |
| Zeros and batches are written from aligned memory | 128 page faults for each 256 KiB of zeros, or about 2 a sync | The code. The leader's faults fell by 3.6. |
| A follower applies a batch of up to 32 KiB on Raft's thread | An idle chain's followers started 6 threads in 15 s instead of 17, and made 488 system calls instead of 797 | `strace`. The ring saves 20 of those. |
| A small overlay layer is freed inline | 0.28 tasks and hand-offs to a thread for each epoch of a leader. Each merge of layers sent an empty map there. | [Polls by task](../../experiments/poll-statistics) |

A follower's inline batch can miss the page cache, and then delays its acknowledgements. The other follower takes over after 25 ms at most, as for any late commit.

The log falls back to a thread if the kernel cannot start a worker for the ring. **No test provokes that.**

**Two bugs of the disk guard surfaced,** because the timing changed. A request to expedite a flush was dropped while the applier held its lock. That was the first guess for a failing test, and fixing it did not help.
The cause was that a source which was stopped with under an eighth of the allowance unflushed got no flush, and stayed stopped on the estimate. One of six seeds showed it.

## What stands in the way

**The profile is flat.** In a leader no function has over 5% of its time, and no module of the product over 4%. The allocator has 10%, the kernel 24% and openraft itself 4%.

| For an epoch of 1.4 exits and 3 reads, with `InlineChannel` but before inline handlers | Polls | Allocations |
|---|---|---|
| Leader: clients' calls and their connections | 29 | 99 |
| Leader: shell, certifier and delivery, which share one task | 11 | 184 |
| Leader: its own calls, including heartbeats | 20 | 46 |
| Leader: openraft's core; the task that derives the role from its metrics | 8; 8 | 72; 0 |
| Leader: applying | 2 | 104 |
| Leader: log, and append streams | 7 | 12 |
| Both followers: applying | 1 | 208 |
| Both followers: openraft's core; the role; the failure detector | 7; 7; 6 | 11; 0; 0 |
| Both followers: append loop and log | 8 | 18 |

| Not built | Why |
|---|---|
| The sequencer's shell in the replica's loop | It already verifies, executes and proposes a small epoch in one poll. Joining it saves about one poll and ten allocations. |
| Starting the write inside `append` | It saves one poll. The completion still passes through openraft's forwarder and core. |
| A role that ignores openraft's metrics while it is steady | 15 polls, but warm ones: an estimated 0.4%. It would need its own copy of the rules for a lease's end. |
| A reused buffer for each connection | A block that was just freed is in the cache, and a connection's own buffer is not. Not measured. |
| Handlers in the connection's task for every service | A gateway's thousands of calls would share one cooperative budget and one thread |

A follower's append now takes the tasks of its loop, openraft's core, the log's writer and openraft's forwarder. Two of them are the library's. Halving the cost needs the skeleton's design, in
which neither the library nor the roles have tasks, or fewer epochs.

**Written bytes are the log's, not history's.** A quiet chain does not flush in a run of a minute. An epoch takes 2.15 blocks of 4 KiB, and as many zeros ahead of them until segments are recycled, after
about 200 s. That computes to 5.2 kB a transfer, before the aggregator's log and the archives' 1.4 kB. A smaller block could destroy a synced record in a power loss, and sparse segments cost a journal commit for each sync.

**An idle chain** has an epoch every 3 s and heartbeats every 750 ms, which its deadline and lease need. In a trace of an idle leader, 123 of 220 waits ended without an event. Tokio's wheel wakes at the
start of a timer's 64 ms slot and again at its deadline. Aligning the heartbeat and the periodic checks to that grid would end about half of them. At 20 µs each that is under 5% of an idle chain, so it was left.
The goal needs groups that stop their heartbeats while their hosts watch each other.
