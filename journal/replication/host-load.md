# One measure of a host

## Problem

Release 0.3.0 read each thread's own wait on the run queue. That leaves out steal, which took 39 to 59% of some hosts' CPU on a cluster. It says nothing about spare cores, a cgroup's
quota or the disk, and a follower's few wake-ups cannot be compared with a leader's. The controller took a host's cores from the topology, so a host with a quota of two cores looked idle.

## Options

| Question | Option | Verdict |
|---|---|---|
| What is measured | Pressure stall information | Not on every kernel, not for an affinity mask, and without steal |
| | How late a timer fires, every 6.7 ms | It sees steal and throttling, but too little of other programs: see below |
| | **That, or the nodes' mean wait on the run queue if that is more** | A thread adds its counters to the page, at most four times a second and only while it is awake |
| Who measures | Every node | 150 wake-ups a second in each of 6,000 idle processes |
| | **The supervisor** | One thread for each host. A node without a supervisor starts that thread itself. |
| How nodes get it | A message or a signal | Wakes idle nodes |
| | A file that nodes read | A system call for each read, torn reads, and no way to take turns |
| | **A sealed `memfd` of atomics, which each node maps** | A read is a few loads. It needs one `unsafe` cast. Nodes open it through `/proc`, because standard output already carries the supervisor's memory. |
| Sync times | The supervisor writes a file of its own | Extra syncs, perhaps on another disk |
| | **Replicas add their small log writes to the page** | Free, and of the right disk |

The page also holds the end of the last *turn* at probing, and at shedding and accepting leadership. That bounds those rates for the whole host without a call to the supervisor.

## A wrong guess: a timer suffers what a node suffers

The first version had only the timer. On a host of one core with eight spinning processes it read 0.9 ms, like its neighbours. Linux's EEVDF scheduler runs a thread at once if it has used
little of its share. This is the mean lateness in ms of a Python thread beside spinners on one core, over 1.5 s each, on Linux 7.3 and a busy virtual machine:

| The thread works, and then sleeps | No spinner | 1 | 3 | 8 |
|---|---|---|---|---|
| Nothing; 6.7 ms | 0.20 | 0.27 | 3.0 | **1.3** |
| 0.5 ms; 6.7 ms | 0.17 | 0.84 | 1.9 | 6.8 |
| 1 ms; 6.7 ms | 0.17 | 0.36 | 3.3 | 8.8 |
| 2 ms; 50 ms | 0.16 | 1.6 | 5.0 | 15.5 |

A meter that works for 0.5 ms each time would take 7% of a core. The nodes' own counters are free. But a host then looks faster once its leaders have left, which is why their return backs off.

## Limits

- Time at a positive nice value counts as spare. That is wrong if those programs are in another cgroup or autogroup, where nice does not make them yield. The waits still show it.
- Nodes inherit the supervisor's cores and cgroup. A limit on one node alone is not seen.
- While the supervisor is paused, the measure stands still. Turns follow the system's monotonic clock: on the meter's clock they ran out, and all eight sequencers of such a host then kept their roles without checkers.
- The supervisor's own calls use a second such thread.
