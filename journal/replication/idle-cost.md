# The cost of an idle chain

A model wrote and measured this.

**Problem.** 300 idle chains take 0.79 cores, and 4,000 take 10.7, or 2.6 ms a second each. The goal is 1.5 ms.

## What an idle second did

From `strace` of one chain of a devnet on `88c5e264`, for 25 s:

| Wake-ups a second | Leader | Each follower |
|---|---|---|
| A timer with work: heartbeats, the checks of each second, the poll for a halt, the idle epoch, keepalives | About 3.5 | Under 0.5 |
| A timer without work | About 5 | About 1.5 |
| A message or a sync | About 2.5 | 2 |

Tokio keeps a timer in a slot of 64 ms, and wakes at the slot's start and again at the deadline. The lazy follower's timer fired after every idle epoch, with nothing to send. openraft's heartbeat timer
has a fixed period, so it also fired just before an idle epoch, and between two batches of a busy chain's lazy follower. Each replica started a thread every 20 s to trim a heap that had not changed.

## Changes

| Change | What it removes |
|---|---|
| `request_due_heartbeats`: a heartbeat follows 750 ms without an acknowledgement | One of four rounds of an idle chain, and all of a chain with an entry every 600 ms |
| `TimerGrid`: long timers end on Tokio's slots, and the poll for a halt shares the checks' tick | One of two wake-ups for each heartbeat, tick and lazy batch, and both of the poll |
| The heap is trimmed only for a minute after 128 page faults | A thread in each replica every 20 s, and the faults on the pages that it needed again |
| The ping interval follows the youngest *waiting* call, and a series of long polls its previous pace | A gateway pinged each subscribed idle chain 2.3 times a second, because every answered call and every epoch restarted the interval at 150 ms. Now it pings at most once a second. |
| A checker polls the aggregator's checkpoints at most every 50 ms | 30 of each checker's 50 calls a second |

The longest time between two messages to a follower was 937 ms, and is 908 ms. The lease, the election timeout and the failure detector are unchanged.

## Measurements

60 idle chains with [the split method](small-epoch-counts.md#method), for 40 s after a minute, on a saturated machine. The new side has the first three changes and the shared connection code, but not the pings' change.
A gateway's survey asks 50 chains a second, so it is a much larger part of this network than of one with 300.

| For each epoch, or 3 s: before; after | CPU, µs | Context switches | Waits in `epoll` |
|---|---|---|---|
| Leader | 9,287; **7,957** | 60; 46 | 56; 42 |
| Both followers | 5,951; **5,491** | 30; 29 | 24; 23 |

The changes' CPU times were not separated.

100 idle chains under the unchanged benchmark, as two networks at once on the same cores, for 25 s after a minute. `0be736e2` has all changes, and others that landed after `f0fb6dc4`.

| For each epoch, or 3 s: `f0fb6dc4`; `0be736e2` | CPU, µs | Context switches | Socket writes |
|---|---|---|---|
| Leader | 5,544; 4,365 | 55; 34 | 25; 18 |
| Both followers | 3,795; 3,383 | 30; 27 | 12; 9 |
| Gateways | 1,375; 803 | 18; 11 | 14; 7 |
| All nodes | 12,466; **10,461** | 120; 89 | 59; 41 |

That is 16% less, where **the goal needs 43%.**

**A cost.** A follower that holds a commit back may now learn of the next one later. In a model with Poisson epochs at 2 to 4 a second, a group has a follower that is over 1 s behind for 1.5% of the time, instead of 0.9%.
The operator's commands then repeat their check. At 0.5 and at 8 epochs a second that share fell.

**The new phases exposed a race in failover.** After a leader's crash the first candidate sent one pre-vote. A voter on a slow host refused it because it had not dropped its lease yet, and 200 ms later won
the election itself. `election_ends_on_the_fast_follower` caught that with one of its eight seeds. The first candidate now repeats its pre-vote after 100 ms.

## What stands in the way

An idle chain still certifies an epoch every 3 s, with three rounds of heartbeats between two. Each remaining option gives up some of a promise's margin, so none was built. The gains are computed from the profile.

| Option | Gain | Price |
|---|---|---|
| An idle epoch every 4 s; every 5 s | 12%; 20% | An outage of 6 or 5 s would miss the 10 s deadline, instead of one of 7 s |
| Heartbeats every second | 8% | A stall of 480 ms would end an idle leader's lease, instead of one of 690 ms |
| No heartbeats while the hosts watch each other | 25% | openraft refuses a proposal once its lease has ended, and cannot change the lease at run time. A host does not notice a paused process. |
| Heartbeats to the two followers in turn | None | Each must hear its leader every 1.5 s, which takes as many messages |
