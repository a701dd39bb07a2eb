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
| Intervals set by the controller, with one target of 80% | 292, 269 | 6.9 s, 1.7 s | It shrank the intervals while a backlog drained, so it now has a band of 60 to 80%. [Alone](#the-remaining-changes-one-at-a-time), the band gains little. |
| Gateway passes operations on at once | 258, 257 | 1.7 s, 1.8 s | **Collecting for 10 ms (stretched) saves 13%** |
| Replicas read each balance that they write | 217, 230 | 1.6 s, 2.1 s | No CPU gain from carrying balances in the entry. Kept: followers fill no block cache, which saved 2 GiB of RSS. |
| A flush for every 2 MiB | 229, 227 | 1.8 s, 1.7 s | No CPU gain from flushing every 10 s. Kept: it writes 11% less. |
| 4 MiB block cache, no pinned filters | 207, 210 | 1.3 s, 1.5 s | The larger cache (`9efc929`) gained nothing. Reverted. |
| glibc's allocator instead of mimalloc without huge pages | 205, 213 | 1.5 s, 1.5 s | mimalloc gained nothing and took 1 GiB more PSS. Not adopted. |

A 20 s trace flushes little, so it understates what storage costs in a long run. With the controller,
150,000/s fell behind (p99 21.7 s), and 200,000/s left 1.5% of its rows unfinished.

Fat LTO with one codegen unit shrinks the executable from 25 to 15 MB. It was adopted for the sum of RSS,
which counts the executable once for each process; it [saves no CPU](#the-remaining-changes-one-at-a-time).

## A fixed against an adaptive epoch interval

- **Following commit latency** (`ed889b7`, removed) did nothing: 411 µs a transfer against 363 with it and
  the other changes off, on a shared machine. The scheduler serves short tasks first, so commits stay fast
  while the gateways, the load generator and the busiest sequencer starve.
- **Following the machine's CPU utilization** is the table's second and third rows. It stretches the epoch
  interval, the checkpoint interval, the gateway's collection and the relayer's linger together. Its cost
  is that other busy programs on the machine also stretch them: beside compilers, the peak's p99 was 1.2 s
  instead of 0.34 s.

## The second round

A profile with call stacks at 120,000/s on 300 chains gave 185 µs a transfer: sequencers 86, followers 33, the
load generator 32, gateways 21, checkers 6 and relayers 6. It also showed a second limit, which the first round had
missed: the busiest chain fills, replicates and applies one epoch after another, and the fill alone took 10 µs an
operation, nearly all of it in reads of the store.

Changes that touch different processes are told apart by each role's CPU. "Quiet" rows are `highest-rate
--duration-s 20 --seed 7` on a machine that ran nothing else, `d7550aa` against `dbaeba4`, one run each at
160,000/s. The other rows shared the machine with compilers, and only their large differences count.

| Change | Its own gain | How measured |
|---|---|---|
| The load generator sends from 8 lanes, not a task for each row, and the SDK verifies a shared certificate once | Load generator: 32 to 17 µs a transfer | Quiet. [Apart](#the-remaining-changes-one-at-a-time), they gain 8 and 2 µs. |
| Gateways collect for up to 100 ms under congestion, claims leave with operations, and receipts share certificates | Gateways: 23 to 17 µs | Quiet |
| The same collection, and the balance cache | Chains: 139 to 116 µs. Together with the rows above, p99 12.7 to 4.3 s. | Quiet. In the profile, balance reads fell from 7 µs a transfer to about 1. |
| Sparse log segments for batches over 64 KiB | Disk writes 9.2 to 5.5 GiB; a large append took 13 to 19 ms against 10 to 15 | 60 chains at 170,000/s, one run each |
| Transfer ids are looked up beside the signature checks | Takes 45% out of the fill; no CPU is saved | Share of the profile before the change |
| A draft writes straight to the balance cache | Removes one of two hash-map inserts, which were 17% of fill and seal | Share of the profile before the change |
| The next draft is filled during replication | A 5 s overload of 2 chains: p99 4.4 to 4.8 s became 3.2 to 3.7 s; a full epoch's cycle 104 to 107 ms became 100 to 104 | Three runs each, alternately |

Removing any one of the four new guards (the sealed parent's transfer ids, its claims, the cache's precedence over
loaded rows, the flushed look-up) fails 77 to 155 of 160 simulation seeds; with them, 400 seeds pass.

What failed:

- **Retries without a bound.** At overload each refused operation came back every 250 ms, so the rate of refusals
  grew with the backlog. A bound of 8,192 calls for each chain stopped that, but a backlog then drained at 8,192
  a cycle, 27,000/s. The bound now equals a client's queue at the sequencer.
- **Measuring beside compilers.** Followers, whose code had not changed, cost 57% more. Priority does not help,
  because the caches and the hyperthreads are shared.
- **A multi-threaded runtime for a busy chain** gained about 5% on separate machines, and was dropped.

## The remaining changes, one at a time

[`switches.patch`](../../experiments/change-switches/switches.patch) applies to `164881a`. It adds an environment
variable that turns each change off, and a script, `measure`, that runs the variants. They ran in rotation on a
32-core machine, built without fat LTO, with audits off and manual claims due within 1 s. Every run passed the
other checks. The traces are `highest-rate --seed 7`:

| Trace | Chains | Transfers/s | Seconds | Faults |
|---|---|---|---|---|
| Wide | 300 | 170,000 | 12 | |
| Narrow | 60 | 150,000 | 10 | |
| Paused | 60 | 100,000 | 10 | Ten chains are paused for 5 s each, 300 ms apart, and then catch up on chain 0's old epochs |

Each cell lists the rounds in order, and µs are CPU for each transfer. The machine's host had other tenants, which
took more in the second and third rounds: the wide reference's p99 ranges from 1.5 to 7.2 s. So **p99 resolves
nothing here**, and CPU resolves about 5%.

| Change | Trace and figure | With it | Without it | Verdict |
|---|---|---|---|---|
| Load lanes | Narrow, load generator's µs | 17.1, 17.2, 17.6 | 25.0, 25.9, 25.4 | **Saves 8 µs there.** All roles together did not gain: 135, 140, 142 µs against 135, 150, 135. |
| The SDK verifies a shared certificate once | The same | The same | 18.8, 20.2 | **Saves 2 to 3 µs** (two runs) |
| The controller's band | Wide, chains' µs | 113, 111, 133 | 117, 117, 119 | Perhaps 5%, but inside the range. Kept: it is one constant. |
| | p99, s | 2.4, 1.5, 7.2 | 2.2, 1.6, 2.4 | |
| Fat LTO with one codegen unit, for the nodes | Wide, all roles' µs | 158, 157, 155 | 160, 156, 181 | No CPU gain |
| | Chains' summed RSS, GiB | 20.5, 20.7, 21.6 | 24.2, 24.0, 25.0 | **Saves 3.5 GiB of RSS** |
| Credit window of 32,768, not 8,192 | Wide, p99, s | 2.4, 1.5, 7.2 | 2.4, 3.2, 1.4 | No gain shown. Kept: it is one constant, sized for 200,000/s, where the busiest pair has 17,000 exits/s in a burst and credit returns after 0.6 s. That rate was not run. |
| Receipts built off the event loop | Narrow, p99, ms | 408, 462, 582 | 415, 1,160 | No gain shown (two runs). It answered a misread `top`. Kept, because a batch blocked the loop for milliseconds. |
| | Chains' µs | 90, 95, 96 | 91, 95 | |
| Delivery reads only an old epoch's exits | Paused, chains' µs | 101, 103, 108 | 106, 118, 100 | No gain shown at 60 chains. It was made for a source that never caught up at 1,000 chains, where it is not measured alone. |
| | p99, s | 5.5, 5.5, 5.6 | 5.5, 6.5, 5.5 | |

The two caches were measured by the nodes' peak PSS in `peak --scale 0.1 --duration-s 180` at the fixed cadence.
The three variants ran at the same time on a busy machine, three times. In the first round other programs starved
all three, which missed deadlines.

| Change | With it, MiB | Without it | Verdict |
|---|---|---|---|
| 3 cached log entries, not 16 | 1,761, 1,347, 1,246 | 1,968, 1,615, 1,401 | **Saves 155 to 268 MiB** at 30 chains |
| Recent epochs are dropped after 25 s | The same | 1,896, 1,478, 1,278 | Saves 32 to 135 MiB |

Other journal files still mark parts of one fix as not measured apart. Those in `cluster-limits.md` need separate
machines. Those in `old-epochs.md`, `load-generator.md` and `typescript-sdk.md` did not fit in this measurement's
machine time.

## What limits the rate now

- **CPU at 300 chains.** At 60 chains a transfer costs about 90 µs, and at 300 130 to 155. The difference follows
  the pairs of chains: each pair's bundle has its own proofs and map updates on six replicas. Longer epochs would
  share them, but two epochs of 500 ms already take most of the 2 s. Signatures cost 19 µs, 11 of them in point
  decompression; caching wallets' decompressed keys needs a batch verifier that `ed25519-zebra` does not offer.
- **The busiest chain's cycle, and the disk.** See [busy-chain.md](../chain/busy-chain.md). A transfer writes 4.4 kB over all
  replicas, so this disk's 1,000 MB/s end at about 230,000 a second.

## One attestation against two

`peak --attestation-threshold 2` had a p99 of 266 ms, and its checkers took 1.5 cores against 0.8 in runs
with one attestation on the same machine (one run). The two checkers are asked at once, so latency hardly
changes. Checkers do not lie in the fault model, so the default stays 1; 2 guards against one faulty checker
machine for about 0.8 of a core.
