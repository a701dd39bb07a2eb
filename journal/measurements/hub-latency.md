# Latency and idle cost outside the sequencer

Unless stated otherwise, figures are from 90 chains on a 32-core machine that other programs kept at a load of 40 to 110. Counts
of wake-ups are reliable there. CPU times are rough, and latencies mean little.

## The roofline

A wake-up that reads one message and writes another costs about 125 µs in an idle replica: 41% in the kernel and 18% in Tokio,
with a flat profile. So the number of wake-ups decides the cost, and the code between them hardly matters.

An epoch needs at least these messages:

| Step | Messages |
|---|---|
| Operations from a gateway, and their receipts | 2 |
| One follower's append, and two completed syncs | 2, and 2 wake-ups |
| The checker | 2 |
| The aggregator | 2 |
| Exits to a relayer, and claims from one | 2 |
| A subscriber's page | 1 |

Those are 13 wake-ups, or an estimated 1.6 ms. At 5,000 epochs a second, 300 chains therefore need about 8 cores before any
transfer is executed. Hub nodes cost less than that when several messages share a wake-up. The path of a transfer has two epochs, each with
three round trips and a sync in the chain's part, and one round trip and a sync in the aggregator's.

## Checkpoints

In 0.1.0 a header waited up to 4 ms for its verification, then for the next 20 ms interval, and for the previous checkpoint's commit.
With zones 60 ms apart, the last wait averages half a round trip, twice for each transfer.

Now up to 16 proposals are in flight. The objection in [the earlier decision](../protocol/aggregator.md#one-proposal-in-flight) was a speculative
copy of the state. It turned out that only each chain's latest proposed header is needed: answers still come from the applied
state, and a registry update is alone in flight.

A checkpoint is due once a tenth of the chains have submitted, after at least 4 ms and at most 20 ms. So a small network waits little,
and a large one shares each checkpoint's cost among many headers. The gain of these two changes was not measured apart from the new sequencer's.

## Batching under load

| Signal | Consequence |
|---|---|
| The machine's CPU use (0.1.0) | Other programs lengthened the intervals although the nodes got a CPU at once |
| The length of a node's queue | It stays short while 900 processes compete, because each drains its queue whenever it runs |
| **The thread's own wait in the run queue** | It rises exactly when fewer wake-ups would help |

At a load of 76 to 93, the chains used 39 CPU seconds with the controller and 62 to 80 without. p99 was 930 ms with it and 460 to 800 ms
without: when other programs saturate the machine, it gives up latency for CPU time that goes to them.
That made it the main cause of the tail, and it was [removed](../chain/batching-policy.md).

## Idle cost

| 90 idle chains, each with a subscriber | Before | After |
|---|---|---|
| Wake-ups a second for each chain's three replicas | 49 | 33 |
| Cores for the chains | 0.54 | 0.38 |
| Cores for all nodes | 0.67 | 0.54 |

Heartbeats were 24 of the wake-ups. They are a third as frequent, now that [followers ping on demand](../replication/failure-detection.md), which accounts for
the whole difference. Relayers ping less too, and a sequencer's probes of its callers are new.

## Not adopted

One thread for each hub node, instead of four: its CPU time, relative to the chains', changed by +3% for the aggregator, -5% for checkers,
-10% for gateways and -18% for relayers, in one run each. Tokio already parks the workers that have nothing to do.
