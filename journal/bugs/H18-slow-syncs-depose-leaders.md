# Equally slow disks deposed leaders

**Found by** an independent tester, a model, with `replication/slow_syncs_depose_leader.py`: 63 to 73 leaders were replaced as silent in 8 stalls of all three disks.

**Cause.** The kernel started an io_uring write on Raft's thread, and waited there for ext4's journal. The thread answered no ping meanwhile.

**Fix.** `IOSQE_ASYNC` leaves the write to a kernel worker. The ring registers the file first, because that worker resolves a plain descriptor only when it runs.

**Cost,** not measured: a system call and a worker's wake-up for each small batch.

**Tests.** That script needs a real journal and is not in CI. It then counted 0, in one run. `a_kernel_worker_starts_even_a_write_that_would_not_block` fails without the flag.
