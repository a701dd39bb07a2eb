# Limits on tasks

## Problem

4,000 idle chains reached 32,617 threads during their start, where `kernel.pid_max` is 32,768, and a replica aborted without a message (H124). Under a container's `pids.max`, a burst aborted nodes too.
Tokio's blocking pool panics if it has no thread and cannot start one, which is the state of every idle replica. Rayon's pool panicked as well. The panic's message was then lost, because the log's thread could not start either.

## Options

| Option | Verdict |
|---|---|
| Keep one blocking thread for ever | 36,000 threads for 12,000 replicas |
| Catch Tokio's panic | Release builds abort on a panic |
| Test whether a thread can start, and then call Tokio | Another process can take the last id in between |
| Wait until a thread can start | A busy neighbour could stall a replica's log for good |
| **A pool of 100 lines, whose caller does the job if there is no thread** | Chosen. The node answers its peers late meanwhile, but stays correct. |

Computations run on one thread while Rayon's cannot start, and a log line is written by its caller. Optional threads leave a sixteenth of the machine's process ids to what has no substitute: new processes.
That costs one read of `/proc/loadavg` for each started thread. A panic's record and a failed spawn name the limit.

`system-tests/isolation/thread_limit.py` leaves each host two spare tasks under a burst. With the pool alone, the aggregator's replicas still aborted: each worker thread that submits to io_uring needs a kernel thread of its own, and the
write is cancelled without one. The log now repeats such a write on the pool. No node then exited, 17 named the limit, and the slowest of 34 transfers took 0.42 s.

## Idle chains

150 chains on four cores of a busy machine, 18 s, one run each. The second build is a debug build, with the checker's submission and followers that apply inline.

| For each process | Millicores | Wake-ups a second | Threads | Descriptors | MiB |
|---|---|---|---|---|---|
| Sequencer, `f8a2e600` | 1.90 | 14.3 | 2.04 | 36 | 1.44 |
| Now | 1.97 | 13.8 | 2.05 | 35 | 1.64 |
| Follower, `f8a2e600` | 0.89 | 5.1 | 2.05 | 27 | 1.23 |
| Now | 0.79 | 4.7 | 2.05 | 26 | 1.43 |

So 4,000 chains need about 24,600 process ids. **They need 14 cores, against a goal of 6.** By a trace of system calls, a sequencer spends about a third of that on heartbeats every 750 ms, and a quarter on the epoch every 3 s.
Nine of its wake-ups a second are timers, and half of those only move a timer down Tokio's wheel. Reaching the goal takes rarer heartbeats and epochs, or one heartbeat for all groups of two hosts. Each delays the detection of a failure, and none was tried.
