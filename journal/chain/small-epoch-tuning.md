# Small changes to the cost of an epoch

**Problem.** At `peak` the nodes use 17 cores. With switches in the product, a set of small changes had saved a fifth of that. Some of them weakened checks, and are not adopted.

The runs below used `9a4b1f3` with these changes behind switches. Two variants ran at once on two cores, with their data in tmpfs. Compilers saturated the other cores, and the hypervisor took up to
29%, so differences under 3% are noise. `peak` had 5 chains and `idle` 30. `highest-rate` had 4 chains and 5,000 transfers/s. Every run passed its checks.

| Change alone | Scenario | CPU | Counts | |
|---|---|---|---|---|
| Code in huge pages | `peak`, twice; `idle` | +3%, +1%; -9% | | Adopted, on earlier evidence |
| Suspended workers in hub nodes | `peak` | Hub -6% | Its wake-ups -25% | Adopted |
| One thread in hub nodes | `peak` | Hub -22% | Its wake-ups -49% | Rejected |
| A busy replica keeps its pages | `highest-rate` | Chains -3% | Their page faults -74%, their PSS +12% | Adopted |
| io_uring without `IOSQE_ASYNC` | A write loop | -9% of a write | | Rejected |
| All adopted ones and [batches](../protocol/batch-hashing.md), against `9a4b1f3` | `peak`; `idle`; `highest-rate` | -4%; -5%; -8% | | |

**This is well short of a fifth.** Clusters of this size spend much of their time on fixed work, and a saturated machine resumes the hub's workers. Full size on a quiet machine was not measured.
The switched build had four workers, and `9a4b1f3` two. Runs one after another were useless: the chains' CPU time differed by 16% without any change to them, and the order of the hub's wake-ups was reversed.

## Code in huge pages

[An earlier comparison](../replication/replica-cost.md#a-fixed-address-and-huge-pages) and the switches, all with hundreds of processes, gave -4 to -8%. With 22 processes there was no gain. Each node maps 30 to 32 MiB in huge pages, which all share.
So RSS rises, and the host holds the whole code once instead of its used part. An idle replica had 3.1 instead of 3.3 MB of private memory, 91 instead of 145 kB of page tables, and no more threads.

## Workers

Tokio wakes a second worker whenever two tasks are ready. One thread avoids that, but caps a gateway, relayer or aggregator at one core, and at one thread's share of a saturated machine.

| Option | Verdict |
|---|---|
| One thread, with large work on the pool | TLS, HTTP/2 and routing cannot move to the pool, so it caps the node |
| A thread count by role or by the number of chains | The rate decides, and it is unknown at the start |
| Workers that start once, at the first backlog | The handshakes at the start are already one |
| Blocking idle workers in the park hook | Tokio may count such a worker as searching, and then wakes no other |
| **Blocking idle workers inside a task** | Adopted: one worker for a quiet node, all for a busy one |

A worker that has not been idle for 4 ms resumes another. After 100 ms without that, one is suspended. Neither constant is tuned. Stolen time counts as a backlog, which probably explains why this machine got only a third of the gain.

A blocked worker can strand two kinds of task: one in its LIFO slot, and one that has yielded. `no_suspension_strands_a_task` fails if either precaution is removed. Both depend on Tokio's scheduler, so that test guards its upgrades.

An independent model's stress test of 3,844 runtimes, with one to four workers and frequent resumptions, stranded no task. **The cost:** a worker is resumed only between polls, so one poll of 500 ms on the only worker delayed a timer by as much.
Plain Tokio did the same unless other tasks were ready.

## Pages

Replicas start with a trim threshold of 256 KiB, so glibc returned each large epoch's memory and faulted it in again. From an epoch of 128 items the threshold is 16 MiB, until 5 s after the last.

One epoch of 4,096 items used to select mimalloc, with huge pages, for good. A slow chain's backlog fills such an epoch, so it now takes 40,000 items in such epochs within a second.

## io_uring

On ext4 with a journal, a durable 4 KiB write took 342 µs of CPU without `IOSQE_ASYNC` and 377 µs with it. Without it, all 112 samples in the journal's code were on the submitting thread, which updates the file's time
through `jbd2__journal_start`. With it, all 95 were on a kernel worker. That wait [deposed leaders](../bugs/H18-slow-syncs-depose-leaders.md) before, so the flag stays. A switch for file systems without a journal would help no real deployment.
