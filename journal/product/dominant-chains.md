# Keeping the busiest chains away from the small ones

## Problem

At half of the growth target, the chain that receives 40% credited 25,000 to 40,000 transfers a second instead of 120,000, on under one core, while its host was a quarter idle (H126). The scheduler's statistics showed
why: its main thread ran for 10 to 50% of the time, and waited on a run queue for all the rest. The placement had given that host no other sequencer, but about 500 followers.

## Options

One trace of 45 s on the same 30 hosts of 8 cores, with `a53b9efc`: 4,000 chains at 100,000 transfers/s, and 300,000/s in the second third. Each variant ran once, and was stopped before its audits.
The hosts lost a median of 11 to 19% of their CPU to steal, and the worst one 50 to 63%.

| Variant | Chain 1's credits a second at the peak | Its main thread: running, waiting | Mean ms of `delivery`; `destination_commit` |
|---|---|---|---|
| As it was | Up to 24,000 | 0.1 to 0.6; 0.4 to 0.9 | 4,515; 4,379 |
| Chains 0 and 1, the aggregator, checkers and relayers at nice -10 | 64,000 to 106,000 | 0.3 to 0.4; 0.5 to 0.8 | 96; 555 |
| **Over twice the weights, which left chain 1 a host of its own and put its followers beside the aggregator** | **83,000 to 143,000** | **0.7; under 0.05** | **163; 140** |

In the last run that host then lost a third of its CPU, and the sequencer moved to one of the aggregator's hosts. Chain 0 still shared its hosts, and its main thread waited for 0.6 of the time.

## Decision

The two busiest chains get that placement by default, where the aggregator has its hosts to itself anyway. It costs two of 30 hosts, which stay over half idle.

| Rejected | Why |
|---|---|
| Priorities | They need a privilege, would favour a chain that is being flooded, and did not shorten the wait |
| Twice the cost for each unit of weight | It reserves the sequencer's host only at some ratios of weights, and leaves the successor on a crowded host |
| The sequencers on the aggregator's hosts too | All three leaders would then move to the fastest of three hosts |

A third busy chain gets no such room, and weights are the operator's: a chain that becomes busy later needs `deploy apply`.

## The wrong guess: small chains take its CPU

A spinning process on a loaded host got 0.87 of a core, whatever its nice value, and 0.68 to 0.86 when it also sent packets. So the small chains do not simply take the time. More likely the thread waits for those
that it wakes itself: its own workers, its checker and the machine's tunnel. On a busy host Linux searches fewer cores for an idle one, and runs them on the waker's core. That was not traced.
