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
