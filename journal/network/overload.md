# Reactions that deepen an overload

## Problem

At twice its highest rate, the network should still settle 90% of that rate. With `highest-rate --scale 0.5 --rate 80000` on 16 virtual cores, of which other guests took 9,
`39cdd3f` settled a quarter of the rows in 40 s. Its profile, and that of a run on 4 cores, showed work that a healthy network does not do:

| Work | Share of the samples | Cause |
|---|---|---|
| TLS handshakes | 5 to 13% | A sequencer whose certificate was late connected anew to every checker, each second. A ping that was 200 ms late did the same for gateways and relayers. |
| History look-ups for deliveries | 6 to 24% | A destination closed its subscription after 2.5 s of silence, gave up on a handshake after 2 s, and subscribed again at every source. The bundles in flight were lost. |
| Handovers | Not counted | A leader's pings timed out, and a follower's happened not to. A log's thread waited for a CPU, which looked like a stalled disk. |

A scheduler shares a saturated machine by thread, so the few threads of the hub fall behind first. Each reaction gave those threads more work. In one run the
aggregator had five terms in 25 s, probably because every chain reconnected to it after a second of silence.

## Changes

- A pool's probe keeps its connections, has one call in flight to each node, and counts a late answer for the next probe. The checkers are probed in the same way.
- A destination leaves a silent relayer only once another one answers, or after 10 s. Connections to a source and to the aggregator survive 4 s without a pong instead of 1 s. Failover
  never waited for those timeouts: it hedges.
- Rescans, rounds of a leader search, and the handover for a stalled sync wait longer while the node waits for a CPU.

## Measurements

`highest-rate --scale 0.5 --rate 70000 --duration-s 15 --seed 1` has 1,049,630 rows. The figures are those that settled within 40 s. Two builds ran at the same time, each on
its own cores with its load generator, which fell behind throughout. The runs skipped the final reads and audits. The changes were measured only together.

| Cores of each | `39cdd3f` | Changed |
|---|---|---|
| 4, on a quiet host, with the cores swapped between the pairs | 716,350 and 735,139 | 769,916, 755,197 and 805,344 |
| 4, with four runs at once on one disk. The changed build is `ba2e0f8`, which also detects failures sooner. | 388,805 | 372,148 and 484,380 |
| 7, of which other guests took half, one pair. Only the first change and the subscription's timeouts. | 68,401 | 199,759 |

So the gain is about 7% in the first row, not resolved in the second, and large only in the one pair whose relayers collapsed. In the last pair, `39cdd3f` logged "no relayer answers" 332 times, and its clients got 132,265
`UNAVAILABLE` errors against 1,129. In each of the first two rows, one more run of `39cdd3f` has no figure, because its load generator aborted: see below.

## No gain

Each is one pair on 7 cores, of which other guests took 3 to 4.

| Attempt | Settled with it, and without |
|---|---|
| The hub's threads at nice -10 | 264,432 and 387,009. The hub then spent twice the CPU time on smaller messages, and starved replicas handed over. |
| Epochs of up to 1.5 s, from a mean wait of 8 ms for each wake-up | 479,641 and 453,398, with 97 changes of relayer against 1. Even this overload makes most wake-ups wait only 3 to 7 ms, so the wait says little about its depth. |

## What is left

- **A deep overload still loses throughput.** In the second row, sequencers of both builds reached no leader of the aggregator for 5 s. That was not traced.
- Rescans still blame an honest relayer whose backlog is over 2.5 s old: up to 9 of 150 destinations in the runs on 4 cores.
- `h2` closes a connection on which 20 calls were cancelled before the server accepted them. A starved gateway did that to the load generator once. `connectrpc` 0.10 has no setting for it.
- The busiest chain's main thread gets the same share as a quiet chain's.

## The load generator aborted

Four runs ended with SIGABRT and no message, just after their load. A core dump named `TransferStream`: `RemoteHandle` resumes a panic when its task is dropped, and a runtime that
shuts down drops tasks while its workers still poll others. That bypasses the panic hook. Any program on the Rust SDK could meet it, in 0.1.0 too. A cancelled task is now a lost connection.
