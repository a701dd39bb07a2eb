# Aggregator and checker: ordering, isolation and time

The options below were compared by reasoning, not by measurement. Costs marked "estimate" come from
the prototypes' figures: 44 µs for a single Ed25519 verification and about 20 µs in a batch.

## One proposal in flight

`NotNextHeader`, `Equivocation` and `AlreadyStored` can make an honest chain halt, so they must be
linearizable, also while a proposal that changes the answer is in flight.

| Option | Consequence |
|---|---|
| Pipeline proposals over a speculative state | Checkpoints every 20 ms however slow a commit is. Every refusal, quota level and registry check needs a second, speculative copy of the rules, and a rollback when leadership is lost. |
| **One proposal at a time** | A round plans, commits, and only then answers, from the applied state. Certificates, resubmissions and refusals share one code path. The checkpoint interval is the longer of 20 ms and one commit. |

A round without anything to commit runs ReadIndex instead, so a flood of refusals writes nothing.
Revisit this if commits take longer than the interval under load.

## A checkpoint's signature travels in the next entry

A checkpoint is signed only after its commit, so its own entry cannot hold the signature.

| Option | Consequence |
|---|---|
| Each replica signs while applying | A follower without a rotated key cannot apply the log, or its archive diverges. |
| Sign on each read | Every replica must keep every retired key forever. |
| **The next proposal carries the signature** | Applying needs no key, archives are identical, and a retired key can be destroyed. Only the latest checkpoint is signed on demand, once. |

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
both to agree on its direction, and with one there is none. Stepping to the median was rejected: it
would refill every quota and expire every pending transfer at once. The cost: after the whole group
was down for an hour, checkpoint time lags for 100 hours. Clients derive `valid_until` from checkpoint
time, so the lag affects only how a timestamp reads.

## Checker scheduling

A fair queue alone does not isolate chains, because a running check cannot be preempted: one chain's
huge witnesses would soon hold every worker. So a chain holds at most two workers and never the last
one, and witnesses up to 16 KiB have their own pool and run without a thread hand-off. Several chains
with huge witnesses can still hold every large-witness worker; another large witness then waits for
one check to end.
