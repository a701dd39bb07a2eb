# The main thread of the two busiest chains

A model wrote and measured this.

## Problem

In `growth` on 30 hosts, the busiest destination credited 25,000 to 40,000 transfers a second in 3.5 full epochs, on under one core. Its main thread took 0.42 cores of a host that 400 other
replicas kept busy. Every stage of an epoch passes through that thread, so each waited for a CPU several times. With a host of its own the same chain was no limit. The busiest
source's main thread then took 0.7 to 0.8 cores, a third of it in delivery's publisher.

## Method

[`stage_cost`](busy-chain-stages.md) has no threads, sockets or queues, so it showed none of this. The example `busy_destination` of `buttonwood-bench` runs one real chain with a real aggregator, checker and gateway.
It acts as the other 3,999 chains, the relayers and the clients, and checks that each credit arrives once. On five cores that compilers shared, it reproduced the symptom: 3 to 6 full epochs a second, while the main thread
waited for a CPU twice as long as it ran.

| Share of the main thread's samples, with callees, % | Source | Destination that keeps up | Destination with a backlog |
|---|---|---|---|
| The publisher | 36 | 12 | 10 |
| Sockets and TLS | 23 | 22 | 20 |
| Receiving bundles | 1 | 14 | 14 |
| Clients' calls | 16 | 12 | 11 |
| Verifying chunks that were estimated at under 0.5 ms | | 11 | |
| Queueing verified jobs; taking bundles from the fair queue | 2; 0 | 2; 2 | 8; 6 |

## Changes

| Change | Removes |
|---|---|
| A source encodes an epoch's bundles under the default filter before it takes the publisher's state, on another thread from 333 exits on | Every read of an exit, and the proofs |
| A run that nothing holds back is added as sent | Adding it as unsent, and replacing that |
| A pair counts its unsent, suspect and released ranges. A relayer's receipt advances only the pairs with an unsent one. | Two or three searches of all ranges for each message: 9% on the 30 hosts |
| A look-up in memory tries the gap's last epoch first | A search of each epoch since the pair's last exit: 3 to 4.5% there |
| Deliveries form chunks of 2,048 instead of 512 | Their verification on the main thread |
| Jobs that miss an epoch return to the front of the queue one by one | An insertion in the middle for each, which was quadratic |
| An execution task takes no more bundles or credits than its epoch can hold | Reading the gaps and balances of up to twice as many, and again in the next task |

## Measurements

`a53b9efc` against all but the last change, alternately, three runs each. The machine's load average was 100 to 150, and the runs got faster as it fell, so compare within a pair.

| Load | Figure | Before | After |
|---|---|---|---|
| 65,000 withdrawals/s to 4,000 chains | The main thread, µs a withdrawal | 4.6, 4.2, 4.2 | 4.0, 3.1, 3.4 |
| | The whole leader | 20.8, 19.6, 18.6 | 20.9, 17.3, 17.5 |
| 96,000 credits/s and 20,000 withdrawals/s | The main thread, µs a credit | 5.6, 5.0, 5.0 | 4.8, 4.8, 4.5 |
| | Credits a second, until the last manual claim | 59,000, 66,000, 70,000 | 72,000, 74,000, 76,000 |
| 240,000 and 50,000 offered | The main thread, µs a credit | 5.4, 4.8, 4.3 | 5.0, 4.4, 3.8 |
| | Credits a second | 67,000, 73,000, 81,000 | 66,000, 80,000, 85,000 |

The first load has almost no credits, so it shows the first two changes alone: 13 to 26%. The third and fourth need lost bundles or a backlog at the source, which this benchmark lacks, and **their gain is not measured.** The
last three were not timed apart. The other two loads also have the publisher's gain, an estimated 4 of their 6 to 14 points. Their rates are those of five shared cores, which all nodes together saturate.

## Wrong guesses, and what was not built

| Idea | Why not |
|---|---|
| Windows and batch limits cap a slow round trip | Eight uncommitted epochs of 10,000 credits cover a commit of 330 ms at 240,000/s, and a commit took 25 ms on a host of its own. No limit was changed. |
| Decoding a bundle's exits in the verifier | At most 4% of the main thread |
| Decoding calls on another thread | 6% of a source's, and the calls are too small for a change of thread |
| Executing claims without the state's lock | Each task has manual claims, which need any gap of the nullifier set. Capturing takes 0.3 µs a credit. |
| Longer epochs for a source with many destinations | On paper, 80 ms instead of 33 saves a quarter of the busiest source's bundles, and under a tenth of the network's |
| Worker threads for a busy replica | The order of a client's calls rests on the one thread |

## What stands in the way

The main thread takes 3 to 5 µs for a withdrawal or a credit here, and took 0.5 cores at the destination's peak on a host of its own. So one chain stops at an estimated 250,000 to 450,000 a second, whatever its cores, and below that needs a core that it does not share.
The rest is flat: sockets and TLS for five copies of each item, which are its input, two followers, the checker and its reader.
