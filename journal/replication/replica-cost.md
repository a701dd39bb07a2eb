# The cost of a quiet replica

## Problem

At the customer's peak, a chain's three replicas took 2.8 ms of CPU for each epoch of about six items, and the profile was
[flat](../chain/sequencer-core.md#the-roofline-of-a-small-epoch). Their memory was 2 GiB above release 0.1.0's, and still rose after a minute.
The aim was to halve the CPU. **It fell by about a third.**

## Method

`peak --scale 0.2` (60 chains, 3,000 transfers/s) for 12 to 16 s on two 8-core AMD EPYC virtual machines. Every run passed its checks. CPU time is that of
the processes, from the third second on. One executable varied by 30% between runs, with the load of the machine's host, so there were two kinds of comparison:

- **Within a run**, each variant runs every third or fourth chain. Chains with under 25 items an epoch count, corrected for their number of items.
  Repeats agree within about 3%.
- **Alternating runs**, divided by the CPU time of an unchanged load generator, as a measure of the machine's speed.

The first kind misleads about the executable itself, because a variant with more processes has warmer code. It once showed 13% for a link option
that twice as many chains had. "The slowest transfers" below is a percentile above the 99th, because the script at first ranked the transfers that
are never claimed, nearly 1%, last.

## Each change's own gain

| Change | Leader | Both followers | Context switches an epoch | Runs |
|---|---|---|---|---|
| The leader applies a small epoch on its main thread | -5%, -3% | | -2 | Within two |
| That, and a lazy follower fed every 500 ms instead of 150, with a proposal | -17%, -17% | -23%, -24% | -7 | Within two, on a saturated machine. The old side also had a longer seal delay. |
| io_uring | -5%, -4% | -21%, -16% | -12 | Within two |
| That, checkpoints in the wallets' signature batch, and `schedstat` kept open | -10%, -11% | -18%, -19% | -10 | Within two |
| A fixed address | All nodes: -6% | | | Six alternating, against five |

Together, in alternating runs on one machine. The new side also has the other changes up to `44c1963`, among them a seal delay of 40 ms instead of 48, so its epochs are a sixth smaller.

| | Epochs/s | Leader, ms an epoch | Both followers | Nodes' cores | p50, ms | p99 | PSS of a leader and a follower, MB |
|---|---|---|---|---|---|---|---|
| `cd4a320` | 829, 854, 826 | 2.80, 2.60, 2.72 | 1.42, 1.32, 1.40 | 5.2, 5.0, 5.1 | 90, 87, 93 | 166, 141, 161 | 7.3, 5.6 |
| After | 982, 977, 983 | 1.94, 2.06, 1.84 | 0.90, 0.96, 0.87 | 4.4, 4.6, 4.2 | 70, 73, 70 | 110, 119, 109 | 5.6, 4.1 |

At full size, `72c8348` ran once for 20 s on 32 cores beside other work: p50 80 ms, p99 222 ms, and a peak PSS of 4.4 GiB. Averaged over 25 s, of which the last 5 are nearly
idle, the nodes took 13.0 cores, and the chains 9.3 of them. **The targets of 120 ms and 10 cores are missed there.**

### Applying inline

It had been [dropped](../chain/sequencer-core.md#the-roofline-of-a-small-epoch) because a stalled disk would stop heartbeats. The store now defers its writes
for that one entry, and refuses to while a flush runs or its buffer is full. A read can still miss the page cache, as those of the
same epoch's execution can. The followers then replace a silent leader.

### io_uring

It had been off for its tail latency beside other work. In two pairs of whole runs, the slowest transfers took 172 and 173 ms with it, and 213 and
262 ms with a thread. **Part of its saving moves to the kernel's workers**: the whole machine took 6.0 ms an epoch against 6.4 and 6.9, where the nodes took 5.3 and
5.4 against 5.9 and 6.3. The load generator was not measured in these runs, so some of that difference may be the host's.

A submission updates the file's modification time, and that can wait for the file system's journal. So a thread writes the batch after any sync
of over 50 ms. On ext4 with a journal, capped at 300 and then 30 operations a second, nine main threads were blocked there in 32 of 45,603 samples,
for at most 77 ms. If a disk stops for good at that moment, the leader is replaced as silent, and does not hand over.

### A fixed address, and huge pages

All nodes' cores, divided by the load generator's:

| Link | Runs | Mean | |
|---|---|---|---|
| Position-independent | 12.8, 12.6, 12.3, 13.0, 12.5 | 12.6 | `--features pie` |
| The same, with its code in 2 MiB pages | 12.4, 12.4, 12.0, 12.1, 11.8 | 12.1 | |
| **A fixed address** | 11.7, 12.1, 11.8, 11.8, 11.9, 11.8 | 11.9 | The default |
| Both | 11.4, 11.1, 11.6, 11.2, 11.3, 10.9 | 11.2 | [Adopted later](../chain/small-epoch-tuning.md) |

A sixth position-independent run met a stall, and gave 13.5. The likely cause of the gain is that processes with equal addresses share the branch predictor's
entries; these machines have no counters to confirm it. Nothing is relocated either, which saves 0.7 MB in each process. The price is that the
executable's code has a known address.

The earlier attempt at huge pages probably never got them. Alignment alone maps them only if the page cache happens to hold large folios. `MADV_COLLAPSE`
does so reliably. It was not adopted then, because it needs a new `unsafe` call, and raises each process's RSS by about 12 MB, although not its PSS.

## No gain

| Attempt | Result |
|---|---|
| Thin LTO | 0% within two runs, and -4% and -1% in two alternating pairs |
| `opt-level = "s"`, except for cryptography, compression and storage | **+14% to +26%** in six alternating runs, so instructions count as well as cache misses. The executable is a quarter smaller. |
| The 2,000 hottest functions first, matched without their hashes by a linker script | -1% in six alternating runs |
| mimalloc in quiet replicas | 0%, and 3.5 to 3.9 MB more in each |
| A `tcache` of 100 blocks a size | +2% and +4% |
| The heap in huge pages | -2%, and 1 MB more in each |
| Pinning a chain to two cores | -1% and -5% within a run |
| Pinning it to one | About -5%, and the slowest transfers took 214 and 285 ms against 164 and 200 |

## The roofline

| For each epoch | Needed | Before | Now |
|---|---|---|---|
| Wake-ups of the leader's threads | 5 to 6: deadline, own sync, a follower's answer, attestation, certificate, and sometimes the first input | 16 | 8.5 |
| Wake-ups of the followers' threads | 2: an append and its sync | 11.5 | 4 |
| Syncs | 2 | 3 at most | About 2.2, computed |
| Messages that the leader sends and receives | 5 and 4, and further input | 6 and 6.7 | Not traced again |

The leader's other wake-ups are input that arrives while an epoch is in flight, heartbeats and probes. At full size, its CPU divides as follows:

| Part | Share |
|---|---|
| Sockets and TLS, of which sending is 10 | 19% |
| Sleeping and waking | 13% |
| Applying, and building blocks | 13% |
| The sequencer's shell, certifier, delivery and calls | 19% |
| Signatures | 7% |
| Raft | 7% |
| Executing and encoding | 5% |
| The log | 5% |

So the counts are within 1.5 to 2 times their minimum, and no part is large. A leader makes about 500 allocations an epoch, yet the allocator does not matter,
which suggests that much of the time is that of touching memory for the first time after other processes ran. What is left is fewer epochs, profile-guided
optimization (14% in a prototype, with a profile that each release would have to record), or fewer processes.

## Memory

After 130 s, a quiet leader had 1.7 MB of live heap and a follower 1.0 MB, but their peaks were 5.8 and 4.7 MB. The likely peak is the building of a
block of history, on a new thread, from several copies of 128 epochs. glibc raises its trim threshold with the largest block that is freed, and
`malloc_trim` does not shrink the top of a thread's arena, so each arena kept its peak. Anonymous MB of a leader and a follower, within one run:

| | 18 s | 63 s | 93 s | 123 s |
|---|---|---|---|---|
| Before | 5.9, 4.5 | 8.0, 5.9 | 8.0, 6.3 | 8.6, 6.4 |
| One arena | 4.9, 3.8 | 6.0, 5.1 | 6.5, 4.9 | 6.6, 5.3 |
| **Trim threshold of 256 KiB** | 5.1, 3.9 | 6.6, 4.6 | 7.2, 5.0 | 7.1, 5.1 |

Neither cost CPU. One arena would put a sequencer's threads behind one lock until it is busy enough for mimalloc. The supervisor sets the threshold
in the environment, because `mallopt` is `unsafe`. A node that is started by hand does not get it.

**The growth is smaller, and not zero.** On 45 chains, a leader and a follower had 6.6 and 4.5 MB after one minute, 7.7 and 5.1 after three, and 8.2 and 5.6
after six. That run was stopped before its checks, and its later growth was not profiled.

## Idle

300 idle chains on 8 cores, one run each: all nodes took 1.29 cores before, 1.28 with io_uring, and 1.14 with a fixed address as well. A leader wakes 17 times
a second and a follower 4 times. In a trace, about a third of the leader's wake-ups did nothing: Tokio's timer wheel wakes at the start of a
timer's 64 ms slot, and again at its deadline.

The disk guard then raised the total to 1.5 to 1.9 cores. It counted a disk's reserved blocks in its size, so a disk that was 46% full seemed low, and every replica
measured its directory each second. `72c8348` leaves them out, and two runs then took 1.34 and 1.36 cores, at a time when
the load generator needed a quarter more CPU than in the first three.
