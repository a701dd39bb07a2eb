# Aggregator and checker: ordering, isolation and time

Apart from the last two sections, the options were compared by reasoning, not by measurement. Costs marked "estimate" come from
the prototypes' figures: 44 µs for a single Ed25519 verification and about 20 µs in a batch.

## One proposal in flight

This was the choice in 0.1.0. Since 0.2.0, [proposals are pipelined](../measurements/hub-latency.md#checkpoints).

`NotNextHeader`, `Equivocation` and `AlreadyStored` can make an honest chain halt, so they must be
linearizable, also while a proposal that changes the answer is in flight.

| Option | Consequence |
|---|---|
| Pipeline proposals over a speculative state | Checkpoints every 20 ms however slow a commit is. Every refusal, quota level and registry check needs a second, speculative copy of the rules, and a rollback when leadership is lost. |
| **One proposal at a time** | A round plans, commits, and only then answers, from the applied state. Certificates, resubmissions and refusals share one code path. The checkpoint interval is the longer of 20 ms and one commit. |

A round without anything to commit runs ReadIndex instead, so a flood of refusals writes nothing.

## A checkpoint's signature travels in a later entry

A checkpoint is signed only after its commit, so its own entry cannot hold the signature.

| Option | Consequence |
|---|---|
| Each replica signs while applying | A follower without a rotated key cannot apply the log, or its archive diverges. |
| Sign on each read | Every replica must keep every retired key forever. |
| **A later proposal carries the signature** | Applying needs no key, archives are identical, and a retired key can be destroyed. Only the latest checkpoint is signed on demand, once. |

A leader that lacks the current key logs an error and hands over leadership.

## Invalid signatures

A batch with one invalid signature falls back to single verification: an estimated 64 µs instead of
20 µs for every signature in it. One chain could cause that in every batch. Bisecting would still
charge the honest chains several batch verifications each time. So such a chain is quarantined for
60 s to a second verifier task, and spoils at most one shared batch a minute. The header rate limit
bounds what it costs there.

## Flush cost

A chain's entry is written once a flush, not once a header. It holds the certificates above
`stored_height` as a sequence number and a path; the signed checkpoint is archived once. A checkpoint
writes one archive record, its index entry and on average two nodes of its key's log.

## Checkpoint time

Time advances by elapsed monotonic time and slews by at most 1% toward the median of three wall
clocks. An unknown clock votes for the current checkpoint time, so with two clocks a correction needs
both to agree on its direction, and with one there is none. Stepping to the median was rejected at first: it
would refill every quota and expire every pending transfer at once. [That was a mistake](time.md).

## Checker scheduling

A fair queue alone does not isolate chains, because a running check cannot be preempted: one chain's
huge witnesses would soon hold every worker. So a chain holds at most two workers and never the last
one, and witnesses up to 16 KiB have their own pool and run without a thread hand-off. Several chains
with huge witnesses can still hold every large-witness worker; another large witness then waits for
one check to end.

## What one chain can cost

**Problem.** At the fixed cadence, spam raised the aggregator's cost from 0.08 to 0.11 cores to 0.12 to 0.16.

The first guess was that checkpoints are sent to every chain. They are not: a chain learns of one only in the reply
to its own submission. The cost is the checkpoint itself, a Raft entry with three fsyncs and a signature. At this
cadence nearly every submission has one of its own, about 3 ms of CPU over the three replicas. One chain was bounded
only by 250 headers a second and by the 20 ms between checkpoints, so it could cause 50 a second, beside the 30 of
300 honest chains. At the adaptive cadence honest chains already cause all 50, which hid it.

| Option | Consequence |
|---|---|
| Larger spam epochs only | Changes the benchmark's source, and a real rogue need not follow |
| Delay only over-quota headers | Empty epochs cost as much and use no quota |
| A lower header limit | A refusal invites a retry, and 50 million exits a minute need over 3 headers a second, each with its own checkpoint |
| A longer checkpoint interval | Every honest transfer pays it twice, against a margin of 1.4 s |
| **Release a chain's submissions together, once a second, after a burst of 4** | A rogue adds one checkpoint a second. An honest chain waits only if it fills more than an epoch a second, and then at most 1 s. |

The aggregator does not know the chains' cadence, so the interval is a setting, which is generated for a network at
the fixed cadence. The spam source now sends up to 26 headers a call instead of 8, and 131,072 exits an epoch instead
of 65,536.

`spam-cost` at 300 chains, one run of each. The second was built without fat LTO, and shared its machine with one
compiler. The figures are the aggregator's cores:

| | No spam | 50 million a minute, spread | Aimed | 180 million, aimed | No spam |
|---|---|---|---|---|---|
| Before | 0.08 | 0.13 | 0.12 | 0.16 | 0.11 |
| Paced, with the larger epochs | 0.086 | 0.095 | 0.090 | 0.104 | 0.090 |

The pacing's share of that gain is not separated from the larger epochs'. A run of 90 chains with only the larger
epochs had 0.055, 0.071 and 0.114 cores under spam, but its windows without spam had 0.031 and 0.070, on a busy machine.

Not paced: each header's signatures and state, up to 250 a second; refusals above that limit; and a chain replica's
reads, up to 250 ReadIndex rounds a second. A new sequencer needs its reads at once, and a key rotation needs many.

## The highest rate

`aggregator_rate` acts as 1,000 chains. In a profile at 12,000 headers a second, signatures took nearly half of the
leader's 93 µs a header, all in one task. When that task falls behind, each chain's second call repeats the headers
of its first, so the work grows with the backlog and the rate collapses. Now a backlog is verified in four batches at
once, and passed on in the queue's order.

Two runs of each, alternately, on a 32-core machine, in steps of 4 s. The figures are p99 in ms.

| Headers a second | 10,000 | 20,000 | 30,000 | 40,000 | 50,000 |
|---|---|---|---|---|---|
| One batch at a time | 34, 35 | 49, 1,600 | 2,595 | | |
| Four | 42, 34 | 65, 45 | 68, 60 | 161, 118 | 284, 272 |

At 40,000 the leader uses 4 cores and a follower 0.2. What limits it there has not been profiled.
