# One pure, pipelined core

## Problem

The sequencer of release 0.1.0 was tasks around shared locks, with one uncommitted epoch. Filling and applying excluded each
other, every call was verified and executed as it arrived, and a 100 ms timer sealed. Of a p50 of 172 ms, 104 were waits for a seal.
None of it could be tested without a cluster.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| A step must be short, but executing 10,000 operations is not | The core lends its executor out inside an action, and gets it back in an event. The shell chooses the thread. | Executing inside `step`: every arrival on Raft's thread would wait for it |
| Who steps the core | Any task, under one mutex. A job that causes no action wakes nothing. | An inbox and a task: one more poll for each call |
| An entry's parent | The run's random id and a height. The machine stores the id with the header hash that it produced, so abandoning or rewinding epochs ends a run without a hook. | The term: a sequencer restarts within one |
| The nullifier set, which applying changes in place | Each task copies the few gaps that its claims need, and then releases the state | A second copy of the set; the table of credits, which misses overlapping ranges |
| The leader's own entry | The machine takes the decoded entry and its hashes from a queue, if the bytes are equal | Decompressing, decoding and hashing it again, as followers do |
| The rogue chain | Keeps its own sealer | The executor needs a store, and the rogue's epochs of 131,072 unsigned exits have no operations |

The tests are transcripts on a real state machine. One ends the sequencer after each of 27 steps, with four fates for its unapplied entries.

## Method

`peak` for 20 s: 300 chains, 15,000 transfers/s, on a 32-core AMD EPYC virtual machine that ran nothing else. Each figure is **one run**.
Cores are averaged over 25 s, of which the last 5 are nearly idle, so they are a fifth higher under load. A variant was either given to
the whole network, or to every seventh chain within one run. The second is immune to other guests, but misses effects on shared caches.

## Deadline or timer

Commit `82c275d`. The timer is `seal_delay_ms = 0` with `min_epoch_interval_ms = 40`.

| | Epochs | Chains' cores | p50 | p99 of the best second | p99 |
|---|---|---|---|---|---|
| Deadline of 35 ms | 99,121 | 13.2 | 92 ms | 117 ms | 494 ms |
| The same without the run-queue signal | 101,140 | 13.2 | 92 ms | 119 ms | 243 ms |
| Timer of 40 ms | 122,924 | 14.8 | 98 ms | 121 ms | 372 ms |

The timer needs 24% more epochs, and is no faster under load. Its first item after a pause waits for nothing, so on a quiet chain most items get an
epoch each. The overall p99 is set by the two seconds with twice the rate, in which the machine ran out of CPU.

## The roofline of a small epoch

About 5,000 epochs a second leave 2 ms for each if all nodes are to use 10 cores. At `911f30f` one took 3.8 ms: 2.0 on the leader, 0.4 on each follower,
and 1.0 on the hub, relayers and gateways.

| For each epoch of a leader | Needed | Traced at `038956d` |
|---|---|---|
| Wake-ups of the main thread | 6: first input, deadline, own sync, a follower's answer, attestation, certificate | 9.3 |
| Messages sent | 5: a follower, checker, aggregator, relayer, gateway | About 6 |
| Messages received | 4, and one for each further input | 7.2 |
| Syncs in the group | 2 | 3 |

The machine made 48 context switches for each epoch. The counts are near their minimum, but the time for each wake-up is not: about 200 µs, where a skeleton
without Raft or ledger needs a fifth. The profile is flat. Of the replicas' CPU, the kernel has 37%, and the whole sequencer 15%, half of which is signatures. `Core::step` has 0.2%.
That suggests that 900 processes find every cache cold at each wake-up; the machine has no counters to confirm it.
**My guess that a leaner sequencer would halve an epoch's cost was wrong.** What is left is fewer epochs, fewer wake-ups, or fewer processes.

| Change, alone | CPU for each epoch of a leader | |
|---|---|---|
| Code in huge pages (2 MiB alignment and `madvise`) | No change. I did not confirm that the kernel mapped them. | Dropped |
| Heap in huge pages; a larger `tcache`; `SCHED_BATCH` | No change | Dropped |
| Applying a lone entry on Raft's thread | -6% | Dropped: a stalled disk would stop heartbeats |
| Pinning each replica to four cores | -7%. With the previous row, on the whole network: chains' cores -8%, p99 155 ms. | Not built: it needs a way out for a chain that becomes busy |
| Pinning to one core | -8% and -14%. Likewise on the whole network: -19%, but p99 rose past 340 ms and stayed there. | Dropped |

## The default delay

The target was a p99 of 120 ms on 10 cores, and it is missed. A delay of 35 ms gives 112 to 125 ms in the steady seconds of the best run, but
keeps the machine 70% busy, so a second with twice the rate saturates it. Whole runs had a p99 of 154 to 494 ms. With 75 ms, at commit `0968ef5` and
beside other work, there were 57,114 epochs, the chains used 9.5 cores, and p99 was 335 ms.

The default of 48 ms is **interpolated, not measured on a quiet machine**: about a fifth fewer epochs than with 35, for 26 ms more in steady seconds. It is also the longest delay that
a quiet sequencer sleeps through in one piece. Hosts with CPU to spare can use 35 or less.

## Sleeping through input

Tokio's poller is edge-triggered, so a packet wakes the thread even if no task waits for it. `SO_RCVLOWAT` would cost two system calls for each socket
and epoch. A quiet sequencer with an empty pipeline instead sleeps in the runtime's park hook until its deadline. Two traps:

- The input of that time is read in the same wake-up as the timer. The shell yields once before it closes the batch, and a job never closes one.
  Otherwise those jobs would wait for a second deadline.
- Reads, snapshots and backlogs would get a third of the thread. A thread that wakes more than 32 times in 50 ms therefore does not sleep for 250 ms.

A prototype saved 8 to 10% of all CPU this way. In one run of `0968ef5` with 48 ms, it was off for three of seven groups of chains. Their leaders
took 3.05 to 3.15 ms an epoch, and the others' 2.65 to 2.87: **10% less**. Other work saturated the machine during that run, so its p99 of 1,555 ms does not judge the default.
