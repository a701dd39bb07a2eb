# H232: chains miss the deadline after a power loss at the customer's peak

**Found by** an independent tester, a model. It is traced, and open.

**Question for a quiet machine of 32 cores:** between the restart and each chain's first certificate, what do the nodes wait for?

```sh
buttonwood-bench generate --scenario peak --seed 5302 --duration-s 75 --output-directory trace
echo '55000,power_loss,all,2000,' >> trace/faults.csv
buttonwood-bench run --trace trace --output-directory result    # as root
```

One run of 8a118d00, on a virtual machine with 32 cores and at most 6% steal in any second: 115 missed deadlines, a longest transfer of 22.6 s, and no wrong answer.
Each second, a script read the loop device's counters, and the system call and file of each thread in uninterruptible sleep.

| Seconds after the restart | Reads a second | Their mean size | Waiting for the disk | Most blocked threads are in |
|---|---|---|---|---|
| 0 to 3 | 30,000 to 36,000 | 15 to 39 KiB | 57 to 67% | Direct reads of log segments |
| 3 to 10 | 27,000 to 37,000 | 5 to 10 KiB | 39 to 69% | `fsync` of the data directory and its subdirectories, behind the file system's journal; and about 115 direct reads of log segments |
| 10 to 18 | 20,000 to 38,000 | Mostly 5 to 7 KiB | Up to 76% | `fdatasync` of the log, which the block layer throttles behind the reads (`rq_qos_wait`); and as many reads |
| From 18 on | None, but for two seconds | | Under 16% | |

**Cause.** The disk is at its limit of about 30,000 requests a second for 18 s, with some 550,000 reads. The cores were never short, and no timeout was involved.
The log pads each batch to 4 KiB, and `read_locations` (crates/replication/src/log/mod.rs) merges only records that adjoin. So the replay of a quiet chain, whose batches have one entry, makes
one direct read for each entry, on 900 replicas at once. That step is from reading the code, and fits the reads' size and count. Every sync of a start, an election and a first epoch queues behind those reads.

**To try, each by itself.** Read across the padding, which should turn those reads into a few for each replica. Then sync fewer directories at a start that has created nothing: five or more in a row each waited for a journal commit.
The earlier guesses were the volume of cold reads and the replay's CPU ([mass restart](../replication/mass-restart.md)). The volume is about 6 GB, and the first seconds show that the disk delivers over 1 GB a second in large requests.
