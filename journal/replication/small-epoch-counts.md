# Counting a small epoch

A model wrote and measured this.

**Problem.** At `peak` the nodes take 1,056 µs and write 11.6 kB for a transfer, against goals of 570 µs and 6 kB. [The last attempt](replica-loop.md) ended at a flat profile. This one counted
what an epoch does, to remove whole steps, and tested the explanation that its time goes to cold memory.

**Result. Both goals are missed.** The adopted changes save 2 to 3% of the chains' CPU. No further change that was tried gains over 3% of the whole.

## Method

[`experiments/epoch-counts`](../../experiments/epoch-counts/README.md) runs 24 equally busy chains with 240 transfers/s on four cores, with their data in tmpfs. Odd chains run one variant and even chains the other, so both meet the same
noise. Compilers saturated the machine, so an epoch took about twice its quiet CPU time, commits were late, and neither follower was lazy. Only ratios count. Each figure is one run of 20 s, and every run passed its checks.

Two networks side by side were useless: their epoch rates drifted apart by 5 to 20%.

## One epoch

`88c5e264`, with two items an epoch:

| | Context switches | System calls | Waits in `epoll` | Socket writes |
|---|---|---|---|---|
| Leader | 9.2 | 27 | 7.0 | 5.3 |
| Both followers | 6.7 | 20 | 4.4 | 1.9 |

An epoch is one log entry, which also carries its parent's certificate, and one write on each replica. The commit is announced with the next append. The leader needs six of its seven waits: the first input, the deadline, its own sync, a follower's
answer, the certificate and the relayer's receipt. **So there is no second entry, sync or message left to remove.**

| Share of a leader | |
|---|---|
| Kernel | 18% |
| Verifying, executing, encoding and applying | 24% |
| openraft and the log | 14% |
| TLS, frames and RPC | 12% |
| Clients' calls; delivery; certification | 9%; 6%; 7% |
| Tokio's scheduler; blocks of history | 6%; 4% |

The allocator is 10% across these.

## Changes

| Change | Leader | Both followers | |
|---|---|---|---|
| Followers apply every 3 s instead of 0.5 | -1% | **-11%** | Rejected, at 2% of the whole. With 2 s, six tests of moves and six of damaged files failed. The operator's commands count a follower as caught up only within 1 s, so their status call would first have to suspend the batching. |
| One copy of the connection's and TLS's code for all services, handlers' futures boxed, and [fewer heartbeats and timers](idle-cost.md) | -3% | -2% | Adopted. They were measured together. |
| A lazy follower's batches every 680 ms instead of 500 | | | Adopted by count: a quarter fewer syncs, and it still needs no heartbeat |
| A checker spaces its batches by a quarter of the answer time, up to 10 ms | | | Adopted by count: with answers after 40 ms, 100 batches a second instead of up to 1,000 |
| Stacks of freed blocks in front of glibc, which read no header and no link | -2% | -3% | Rejected. The allocator's share fell from 10% to 4%, and most of the misses moved to the blocks' users. It is 150 lines of `unsafe`. |
| Folding identical code, and read-only data in huge pages | -1% | 0% | Rejected |
| Prefetching 24 KiB of stack at each wake-up; 1.5 MiB of heap at the deadline | No gain | | Rejected. They ran as separate networks, and are compared with their own hubs, which resolves about 5%. |

**Cold code matters more than cold data.** In the first split run the hub shared its executable with one variant. That variant's chains took 10% less CPU than with the hub on a third file, relative to the other, although a hub runs only
the libraries' part of a chain's code. Three attempts on the data side gained 0 to 3%. This agrees with the 16% of the [profile-guided build](../measurements/profile-guided-build.md), which packs the hot code.

## What stands in the way

**CPU.** An epoch passes through several hundred kilobytes of code once, and no step of it can go. Halving that means a second, hand-packed path for small epochs without openraft, RPC tasks and the store, as the skeleton had. That
duplicates the logic that moves money, and needs a Raft library without IO, which [the gate](raft-gate.md) did not find.

**Bytes.** An estimate that divides the measured total, with 3.4 transfers and 2.15 writes for an epoch:

| For a transfer | kB | |
|---|---|---|
| Three copies of the entries | 3.6 | Hashes, signatures and proofs, which do not compress |
| Archives and the aggregator's log | 1.9 | |
| Padding to 4 KiB | 1.3 | The disk's physical block is 4 KiB. A write that shares one with a synced record [has lost that record](../bugs/L9-damage-outside-synced-records.md). |
| Zeros ahead of the logs | 4.8 | Until a log recycles its segments, after some minutes. Sparse segments write an inode for each sync instead. `FALLOC_FL_WRITE_ZEROES` needs a device that this machine lacks. |

So 6 kB needs both a smaller block and no zeros.
