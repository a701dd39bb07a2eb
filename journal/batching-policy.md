# One batching policy

## Problem

At `cd4a320`, steady seconds of `peak` had a p99 of 125 ms, but whole runs 150 to 600 ms. A sequencer multiplied its seal delay by up to 12 while its
thread [waited in the run queue](hub-latency.md#batching-under-load).

The stage metrics named the cause. With `--scale 0.25` on 8 cores, the mean times were these:

| Scenario | p99 | Until the source's commit | Its certificate | Delivery | The destination's commit | Its certificate |
|---|---|---|---|---|---|---|
| `peak` | 306 ms | 80 | 10 | 14 | 37 | 11 |
| `shifting-peak` | 628 ms | 140 | 13 | 14 | 72 | 14 |
| `busy-neighbours` | 943 ms | 260 | 13 | 12 | 125 | 15 |

Waiting for a CPU cost a few milliseconds, and the reaction to it hundreds. The controller integrated its error, so any lasting wait above
0.5 ms, which a neighbour can cause whatever the nodes do, drove it to the limit. Inside its band it never came back.

The run-queue signal now lengthens only timeouts.
