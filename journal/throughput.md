# Where the CPU goes at 300 chains, and what reduced it

**Problem.** The baseline settles the customer's peak but falls behind at 100,000 transfers/s (p50 5.6 s
and p99 11.9 s over a 15 s trace). The target is 200,000.

## Roofline

32 cores give each of 200,000 transfers a second 160 µs, load generator included. What a transfer must
cost is much less: one signature in a batch (14 µs), about 6 µs of SHA-256 over three replicas on two chains,
the checker and the client, and about 1 KB of log and archive on each replica. That is under 40 µs, or
800,000/s. The disk takes 15,000 to 24,000 fsyncs a second, and 300 chains at 100 ms need 9,000.

The fixed cost is what matters. An epoch costs about 3.3 ms of CPU over its three replicas, the checker and
the aggregator, so 3,000 epochs a second take 10 cores before any transfer.

## What the profiles said

- **30 chains, 100,000/s:** 176 µs a transfer, of which about 63 µs was the LSM tree with its allocations
  and page faults. So the first guess was storage.
- **300 chains, 100,000/s:** 360 to 410 µs a transfer, and the LSM tree was 2% of it. The profile was flat,
  and its top entries (`mi_page_malloc`, `mpsc::Rx::pop`, `finish_task_switch`) were cache misses: each of
  900 processes wakes with cold caches. The cost follows wake-ups, not work.

## Each change's own gain

One build with a switch for each change, on a 32-core machine that ran nothing else: `highest-rate
--rate 100000 --duration-s 20 --seed 5`, without the audit, two runs of each in rotation. The figure is the
CPU of all roles and the load generator for each transfer. Two runs are too few for a difference under 10%.

| Build | µs a transfer | p99 | Verdict |
|---|---|---|---|
| Everything on, intervals stretched fivefold | 235, 213 | 2.4 s, 1.5 s | The reference for the rows below |
| Intervals not stretched | 341, 348 | 10.0 s, 9.4 s | **Stretching saves 35%** |
| Intervals set by the controller, with one target of 80% | 292, 269 | 6.9 s, 1.7 s | It shrank the intervals while a backlog drained, so it now has a band of 60 to 80%. The band's own gain is not measured. |
| Gateway passes operations on at once | 258, 257 | 1.7 s, 1.8 s | **Collecting for 10 ms (stretched) saves 13%** |
| Replicas read each balance that they write | 217, 230 | 1.6 s, 2.1 s | No CPU gain from carrying balances in the entry. Kept: followers fill no block cache, which saved 2 GiB of RSS. |
| A flush for every 2 MiB | 229, 227 | 1.8 s, 1.7 s | No CPU gain from flushing every 10 s. Kept: it writes 11% less. |
| 4 MiB block cache, no pinned filters | 207, 210 | 1.3 s, 1.5 s | The larger cache (`9efc929`) gained nothing. Reverted. |
| glibc's allocator instead of mimalloc without huge pages | 205, 213 | 1.5 s, 1.5 s | mimalloc gained nothing and took 1 GiB more PSS. Not adopted. |

A 20 s trace flushes little, so it understates what storage costs in a long run. With the controller,
150,000/s fell behind (p99 21.7 s), and 200,000/s left 1.5% of its rows unfinished.

Fat LTO with one codegen unit shrinks the executable from 25 to 15 MB. It was adopted for the sum of RSS,
which counts the executable once for each process; its effect on CPU was not measured alone.

## A fixed against an adaptive epoch interval

- **Following commit latency** (`ed889b7`, removed) did nothing: 411 µs a transfer against 363 with it and
  the other changes off, on a shared machine. The scheduler serves short tasks first, so commits stay fast
  while the gateways, the load generator and the busiest sequencer starve.
- **Following the machine's CPU utilization** is the table's second and third rows. It stretches the epoch
  interval, the checkpoint interval, the gateway's collection and the relayer's linger together. Its cost
  is that other busy programs on the machine also stretch them: beside compilers, the peak's p99 was 1.2 s
  instead of 0.34 s.

## What limits the rate now

About 210 µs a transfer at full stretch: chains 140, load generator 33, gateways 20, checkers 7, relayers 6.
That would be 150,000/s on 32 cores, but the scenario's bursts reach 1.8 times the average, and near
saturation the heavy threads get only an equal share with 900 light ones. Not tried yet:

- Manual claims are one RPC each, with a sequencer wake-up and often a checkpoint signature.
- Each receipt repeats its certificate through two hops, and the SDK hashes it again.
- The load generator has a task and two timers for each row.
- Page faults for fresh memory took 2.3 cores at 200,000/s.
- A replica hands each fsync to a thread, and openraft wakes several tasks for each entry.

## One attestation against two

`peak --attestation-threshold 2` had a p99 of 266 ms, and its checkers took 1.5 cores against 0.8 in runs
with one attestation on the same machine (one run). The two checkers are asked at once, so latency hardly
changes. Checkers do not lie in the fault model, so the default stays 1; 2 guards against one faulty checker
machine for about 0.8 of a core.
