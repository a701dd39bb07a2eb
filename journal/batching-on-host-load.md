# Batching on the host's load

## Problem

[The overload delay](many-chains.md#the-overload-delay) started at 50,000 exits a second in the whole network and a wake-up delay of 0.3 ms. Both thresholds failed:

- On 24 hosts the network was always that busy, so epochs were up to 400 ms longer while a third of the CPU was idle.
- Small clients, or thousands of chains, saturate a machine at 15,000 transfers/s. The delay never started there, and its 400 ms would be too short for 4,000 chains.

## Decision

A sequencer adds the longer of two delays: [that of its own queues](batching-policy.md), which is unchanged, and that of its host. The latter uses only [the host's measure](host-load.md).

| Rule | Why |
|---|---|
| It rises only while under a tenth of the CPU is spare, and steers toward that tenth | A delay on a host with idle cores gains nothing. The target needs no rate, and no cost of an epoch. |
| It changes the epoch's interval by a factor | The CPU time of epochs is inversely proportional to their interval, so the loop's gain is the same for 300 and 4,000 chains |
| It steers only while the nodes use 60% of the busy time | Beside other busy programs no delay frees a core. An earlier controller without this rule raised `busy-neighbours`' p99 from 351 to 943 ms. |
| Otherwise it is ten times the CPU delay beyond 1 ms | A node that was started by hand knows only its own CPU time |
| It reaches 2 s only for batches of under 64 items, and otherwise 500 ms | An epoch's fixed 3.8 ms is the cost of about that many transfers |

The nodes' CPU time needs no scan of `/proc`. Each node adds its own to the host's page as it works, with one system call at most every 250 ms.

## Measurements

Models made these. In a unit test's model of 32 cores, with 3.8 ms an epoch and a lagging measure, 1,000, 2,000 and 4,000 chains at 15,000 transfers/s settle between 26 and 31 cores within 30 s.
**That is arithmetic, and no run with thousands of chains was made.**

One run had both builds at once, each with 10 chains and the hub on one core of a machine that was busy with compilers. The new build also had [the bounds in time](overload-bounds-in-time.md), which refused nothing at the first rate.

| Offered | | `9a4b1f3` | New |
|---|---|---|---|
| 6,000/s, the second 6 s | Epochs a second | 25 | 17 |
| | CPU of chains 1 to 9 | 0.73 cores | 0.59 cores |
| | p99 | 2.1 s | 1.7 s |
| 9,000/s, the first 6 s | p99 | 4.0 s | 1.7 s |

## Risks

- The delay needs 1.5 s to reach 350 ms, where the previous one needed 1 s. Whether the highest rate of one machine suffers is not measured.
- A burst that leaves under a tenth of the CPU spare for a second raises the interval by a factor of up to 4.
- The delay of the sequencer's own queues still applies on an idle host, when its disk or the hub is slow.
