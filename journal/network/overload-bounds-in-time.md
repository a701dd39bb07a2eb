# Overload: bounds in time, and refusals at the edge

## Problem

At `9a4b1f3`, overload collapsed a network in two ways (H10). Models made these runs and this design.

- **Streams.** With four times the capacity offered and gateways on their own cores, 8 to 40% of the capacity was credited, and chains went 45 s without a
  certificate. The sequencer's limits were counts that suit a chain with several cores: 65,536 queued items, 6 MiB of verified jobs and 8 epochs of 4 MiB. On a chain
  that executes 2,000 items a second, that is a minute of work, and credits waited behind all of it.
- **Polling clients.** After 24 s at twice the capacity, the network did not recover in 90 s. The gateway admitted calls by count and held 190,000. Finished replies waited
  behind them until they timed out. A static limit was no cure: the SDK's backoff of 250 ms turned the backlog into 70,000 refusals a second.

## Design

| Mechanism | Decision | Rejected, by reasoning only |
|---|---|---|
| Work limit | The bytes from verification to the certificate are at most the measured rate times 1 s plus the fastest epoch's latency | A limit on the oldest job's age: six verifying threads take several seconds of work before it closes. A fixed 1 s: the limit would fall to its minimum on a chain whose epochs take longer. |
| Its rate | Work and busy time decay together, and are sampled at each certificate. Without queueing the rate shows only the offered load, so the limit is then at least 2 MiB. | Decay by wall time: it overestimates once a sample is longer than the half-life |
| The draft | It counts only behind an uncertified epoch | Always: the fixed cadence would carry one limit in each 10 s slot |
| Intake | A queue that has stood for 250 ms holds 750 ms of requests. It admits a call of any size while it is below that, and a client within an equal share. | Dropping old jobs or the longest queue: both starve large calls |
| Priority | Deliveries get three quarters while both wait | Strict priority: a chain's sources could stop its wallets |
| Credit | A refusal that is marked as the chain's limits a gateway to what the chain has accepted, for all clients together | A credit message: the refusal already carries that fact, and a chain without overload pays nothing. A limit for each client, as before: 4,000 small clients never reached its floor. |
| Request gate | A few hundred calls pass in each round through the run queue. The others wait undecoded, by class and client, for up to 1 s. | A threshold on a timer's lateness: a timer's task enters a worker's own queue, and does not see the overflow queue |
| Refusal pacing | Beyond the rate of other responses, refusals are held for up to 10 s | Only the retry delay: released clients ignore it |

No mechanism refuses part of a job, and a call's next job is queued only once the previous one has executed. So nothing overtakes a shed operation of its call. The simulation
checks that under overload and across a failover, in `floods.rs`.

## Measurements

All ran on a virtual machine beside about 100 compilers. One core's capacity varied between 6,000 and 15,500 transfers/s from one minute to the next, so only runs at the same
time compare. Each figure is one run. The new build had the work limit, the intake, the first request gate and pacer, and [the host's delay](../chain/batching-on-host-load.md). It had neither the credit
for each chain nor the corrections below.

**Streams.** 10 chains and the hub on one core, with uniform traffic. The gateways shared a second core with the generator. Both builds ran at once, on separate cores.

| Offered | | `9a4b1f3` | New |
|---|---|---|---|
| 9,000/s for 12 s, about the capacity | Credited a second | 6,100 and 7,000 | 8,900 and 6,300 |
| | p99 | 4.0 and 5.1 s | 1.7 and 3.2 s |
| 36,000/s for 30 s | Credited a second, in each 6 s | 3,900, 2,200, 100, 40, 0 | 11,300, 10,200, 8,100, 8,200, 7,500 |
| | Longest time without a certificate | 25.5 s, and 9 chains over 10 s | 8.8 s |
| | New terms | 24 | 1 |
| | Memory | 600 to 3,194 MiB | 392 to 1,686 MiB |

The starved generator delivered much less than it offered, and unevenly. In an earlier run of the new build alone, with 70,000/s offered for 42 s and more cores for the generator, 4,400 to 7,100/s were credited, as many as before the overload.
That run had 8 new terms and a gap of 11.9 s. Its nodes lacked a supervisor's measure, so each of them ran a meter thread.

**Polling clients.** The same chains and the gateways on one core, and 1,000 clients that retry as 0.3.0 does. The core served only about 450 transfers/s, so 2,400/s for 24 s and then 400/s was
five times the capacity and then nearly all of it, instead of twice and half. Neither build recovered in 48 s.

| In those 48 s | `9a4b1f3` | New |
|---|---|---|
| Clients served a second | 13 to 65 | 296 to 629 |
| Gateways' memory | 1,144 MiB | 660 MiB |
| Chains' new terms | 4 | 0 |

**Subscribers,** with the scripts in `system-tests/isolation`, one after the other:

| | `9a4b1f3` | New |
|---|---|---|
| F12: another client's reads that were refused beside 130 slow subscribers | 71 of 76 | 0 of 65 |
| The gateway's peak | 1,017 MiB | 325 MiB |
| F13: the sequencer's growth with 400 lagging subscribers | 583 MiB | 378 MiB |

Apart from these, no change's own gain was measured: a release build took 20 minutes.

## What failed

- **Saturation was judged by the time from seal to certificate.** On a slow chain most of the delay is before the seal, so the limit kept returning to its 2 MiB. It now also counts the
  busy time, and lasts for 5 s.
- **A fixed latency above the target would have shrunk the limit to its minimum,** as with a hub that takes 2 s. This was found by reasoning. On a host with spare CPU, a lasting latency of up to 2 s
  now adds to the target. Beyond about 3 s, a chain's throughput still falls to 190 withdrawals for each round trip.
- **The gate and the pacer had rates that were absolute:** 2,000 calls a second passed ungated, and 2,000 refusals a second unpaced. A gateway with a quarter of a core made 1,500 calls a second, so neither
  bound. Both now follow the gateway's own speed.
- **Dropping a slow subscriber's unsent pages multiplied the chain's work.** It built 8 MiB for each message of 1.4 MB, and in F13 a transfer took 12 s. A new or slow subscriber now polls for a short page.
  One later run of a debug build passed: the sequencer grew by 310 MiB, the slowest transfer took 1.9 s, and 361 of 400 subscribers were served, against 57 at `9a4b1f3`. 75 polls still timed out.

## Reads

- `GetBalances` was charged 100 look-ups for one wallet, so each read took its own snapshot and its own change of thread. It is now charged 2 a wallet, so a batch has 50 such reads. A batch also grows with
  the wait for its thread, as it did with the wait for the lock.
- A load of an old epoch waits in the queue of each client that needs it, and the first turn serves all. Queueing it once would let its first client's backlog delay the others.
- Requests, responses and subscriptions each have their own pool of bytes. With one pool, unread responses left other clients 64 KiB for a request (F12).
- An epoch has at most 13,000 exits and as many credits, and a gateway splits a page between epochs, so a message fits gRPC's default of 4 MiB (F14). Splitting an epoch would break the released
  clients, which verify each as a whole. Larger epochs of earlier releases are still sent whole: in parts, a released consumer that resumes from `next_height` would credit
  the first parts twice, and a request field for parts is no easier to set than the client's limit.

## Tuning on real load

The design above had never met a quiet machine. These are its corrections. A model ran them as in [the batching entry](../chain/batching-on-host-load.md#runs): one run each, without the final audits, and several at once on separate cores.

| Before | Fault | Now |
|---|---|---|
| The intake held 750 ms for every client | A stream's refused rows came back behind newer ones, so some lost many times | A client with 64 items queued may fill 4 s. It delays others by one quantum a round, and late replies slow it down. Refusals in `highest-rate` fell from 700,000 to under 20. |
| A gateway's credit grew by a quarter in each round trip, from as little as 64 items | On 24 hosts, 1,743 refusals of sequencers caused 420,674 of gateways, and a chain that had moved to a fast host drained for many seconds | The credit ends with the refusal's retry delay. Not measured alone. |
| With spare CPU, the work limit allowed 1 s beyond the fastest recent epoch | A slow follower's erratic commits shrank it to its minimum, on a host that was a third idle | 3 s, and at least 2 MiB unless an epoch takes that long. Not measured alone. |
| The pacer measured the rate of answers only at refusals | An overload's first refusals left at the mean rate since the gateway's start, or 250 a second, so some thousands of them were held for 10 s | Answers update the rate too. With the gate's 1 s this fits the p99 of 12.4 s in H122, which did not recur in my runs of the old build: 1.3 s. |
| The request gate shed after 1 s | **A refusal costs about as much as a call,** about 200 µs with the SDK's move to another gateway | It sheds after 8 s, and the wait counts toward the request's timeout |
| Polls were answered at once | A client of 0.3.0 polls more often for a slower transfer | A poll that has queued and finds no credit reads again after 800 ms |

Pausing a stream was rejected by reasoning: it carries all chains' operations, so one slow chain would stop the others.

### Small clients at twice the capacity

39 chains and the gateways on 4 cores, and 3,000 clients on 4 others. The load is 10 s at the stated rate, which is about twice the capacity, and then 12 s at a quarter of it.

| Clients | Variant | Settled a second, in each 4 s | Refusals | The backlog ends after | p99 |
|---|---|---|---|---|---|
| Waiting, 14,000/s | Shed after 3 s | 5,600, 4,900, 6,400, 4,700, 5,100 | 117,856 | 36 s | 29.2 s |
| | That, and eight times the calls in a round of the gate | 4,400, 6,300, 2,600, 3,500, 6,000 | 169,319 | 36 s | 28.7 s |
| | Those calls, 4 yields instead of 64, and 8 s | 4,400, 6,400, 5,600, 7,100, 4,400 | 47,990 | 32 s | 19.8 s |
| | **Shed after 8 s** | 4,000, 5,900, 7,200, 11,400, 10,300 | **1,813** | 24 s | **10.1 s** |
| Polling, 9,000/s | Shed after 3 s | 2,500, 1,900, 2,300, 3,400, 3,200 | 150,164 | 36 s | 29.3 s |
| | And the second read | 2,300, 3,100, 2,900, 4,600, 4,300 | 115,358 | 28 s | 24.6 s |
| | And 8 s, with the larger rounds and 4 yields | 2,200, 3,500, 3,700, 5,100, 4,500 | 14,825 | 28 s | 15.8 s |

The build has 8 s and the second read with the old rounds. That combination was not run with polling clients. On a machine with 16 to 25% stolen, 1 s left 65,443 and 87,438 rows unfinished where 3 s left 19,761 and 32,214.

### Streams at several times the capacity

20 chains on 2 cores, gateways on 2 others, skewed traffic for 20 s, and 4 to 9% stolen. The capacity was about 25,000/s, since 30,000/s built a backlog.

| Offered | Settled a second, from 4 to 20 s | Missed deadlines | Elections | The nodes' PSS |
|---|---|---|---|---|
| 30,000 | 22,200 to 26,200 | 0 | 0 | 1.8 GiB |
| 45,000 | 22,300 to 27,000 | 0 | 0 | 2.5 GiB |
| 80,000 | 15,500 to 25,300 | 0 | 0 | 2.6 GiB |
| 160,000 | 19,200 to 26,800 | 0 | 2 | 2.9 GiB |

So six times the capacity settles 93% of it on average, and three times 85%. The two elections were not traced.

### Independent test

A tester, which was another model, ran `416a6585` on real processes, beside CI. No answer was wrong: not in 900,000 entries of history across failovers, not in the history checker with 28 faults, and not at a
starved gateway. Statements, the object store, damaged data and a cgroup's quota were not run. It found:

- **The gate ignored a request's deadline,** so a call with 1 s was answered after up to 13 s. The header's deadline now bounds the wait and the hold. So a client with a very short one is not paced.
- **A call of several jobs waited 4 s for each,** and could time out midway. It now starts only behind a shorter backlog of its client, and so is refused for as long as that client's small calls keep the backlog full.
- **A starved chain on a host with spare cores holds more work than before.** With its replicas on one core beside 20 spinning processes, a light client's slowest call took 5 to 10 s in three runs, against 2.4 s in one
  of `f8a2e600`, and the leader changed in each. The likely cause is the 3 s work limit, since the host's measure does not see a limit on single nodes. This is not fixed.

The reproduction of H10, with 7,000 transfers/s for 60 s on 6 busy cores in all, settled every row without a missed deadline, in one run.

## What stands in the way

- **An unbounded backlog of small clients still wins.** N waiting calls cause N / 18 refusals a second, each as costly as a call. With 60 chains on 6 cores and a gate of 3 s, 12 s at 24,000/s left 300,000 calls, and under 2,000 a second then
  settled. The benchmark's clients never give up and have no retry budget. A gateway cannot stop reading instead, because the SDKs leave a connection whose ping takes 1.5 s.
- **Quiet chains share the gateway's queue with an overloaded one** if the same clients call both, since the gate knows the client and not the chain. With 13,500/s to one chain on a machine with 15% stolen and a gate of 1 s, both had a median of 26 s.
- A client waits up to 8 s at a saturated gateway before it tries another.
- Polls of `GetTransferStatus`, which the TypeScript SDK of 0.3.0 makes, are not slowed. Refusals on a stream are not paced: at six times the capacity the gateways sent 25 million, with two thirds of a core.
- The benchmark's history checker sees each row as a call of its own, so only the simulation checks the order within a shed, expired or merged call.

## At full size

`scripts/measure_clients.py` on a quiet machine of 32 cores, with all checks. No answer was wrong.

| Measurement | Result | Goal |
|---|---|---|
| `overload`, two runs: 120,000/s for 60 s on 2 cores | 36,700 to 40,300 and 36,600 to 39,100 settled a second, in each 15 s. At a steady 37,000/s the p99 is 1.06 s, so that is about the capacity. | 90% of the capacity: met |
| | No missed deadline. No election in one run, and two in the other. | None: **missed once** |
| | The nodes' PSS grew from 1.5 to 8.4 GiB, by 0.7 to 0.9 GiB in the last 15 s | Twice that at capacity: **missed.** A run of 76 s at 37,000/s peaked at 3.0 GiB. |
| `peak:3000`: 20,000 clients, and 30,000 reads a second | **It collapsed:** 17,900 reads a second, 478,470 failed, and the transfers' p99 was 19.5 s | 15,000/s at 200 ms: **missed** |

- **The memory is the replicas'.** With 5 chains on one core, the gateways stayed at 80 MB. In 48 s the sequencers grew to 270 to 430 MB and the followers to about 140 MB, both ever more slowly. At a sustainable 10,000/s, no replica passed 120 MB.
  The guess was that late reads keep 25 s of epochs in memory, but a build without that rule grew as fast. The cause is not traced.
- **A read of a quiet chain shares nothing.** With 2,000 reads a second on 20 chains, beside compilers, each cost the chains 210 µs and the gateways 225 µs. Both profiles are flat. Such a read pays for its own message,
  confirmation of leadership and changes of thread. At that cost the goal's 150,000 reads a second need 65 cores, and 30,000 fill what 300 chains leave of 20.
- **Pings probably deepen that collapse.** The Rust SDK pings a connection with a waiting call every 250 ms, so 20,000 slow clients send up to 80,000 a second. A longer interval would delay every failover, and was not tried.

## A starved chain, large calls and repeated polls

| Fault | Now | Rejected, by reasoning |
|---|---|---|
| H135: the host's measure shows spare cores that a pinned or throttled chain cannot use, so it held 3 s of work | The longer limit holds only what the chain has lately verified and executed in 300 ms, its waits for a CPU included. A slow follower or hub leaves those stages idle, and so keeps the 3 s. | The threads' CPU time against the clock: it needs a clock that the simulation lacks. A chunk's estimated cost: CPUs differ by more than the threshold. |
| H135: a call of several jobs was refused for as long as its client's small calls filled the queue | Its first job carries the cost of all, and the later ones go to the front of its client's queue | Only the front: a client could queue ten times its limit |
| A slower network got more polls for each transfer, long before a gateway's queue showed it | While the host spaces its epochs, a client's second `IsClaimed` for one exit reads again until it finds the credit, for up to 5 s | Holding first polls too: it would delay reads that nobody repeats. Holding `GetTransferStatus`: a caller may be waiting for an earlier stage. |

In the work limit's unit test, a starved chain's epochs take 3 s without the first change, and under 1.1 s with it. **H135 was not reproduced on real processes:** the test machine had no spare core, which the fault needs, and a light
client's slowest call took 2.4 s before and 2.2 s after. The change of leader that the tester saw was not traced.
Nor does the simulation show it: its delays do not grow with a task's size, so two tests of floods there passed with both changes undone, and were deleted.

The independent history checker now also checks the order within calls that expire, are shed or overlap, as `call_order`.

The simulation had never merged calls, because each of its connections is a client of its own at a gateway. A first test of merged calls therefore passed with their parts swapped. Its calls now share a forwarded address.
