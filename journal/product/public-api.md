# The public API, gateway and SDK

## Problem

One schema must serve `curl` and a load of 200,000 operations/s. Clients must be able to verify every
acknowledgement, and one stalled chain must not delay the others on a shared stream.

## Decisions

These were reasoned, not compared by measurement.

| Question | Choice | Rejected |
|---|---|---|
| Proofs | Canonical bytes beside readable fields. The SDK sends `encoded` operations and asks for `encoded_only`, so submitting, claiming and subscribing do no bech32 or hexadecimal work. | Proofs as protobuf messages: a second encoding of every structure, to keep in step with the hashed one. |
| Misspelt JSON fields | `serde(deny_unknown_fields)` on every message, and `optional` numbers | `oneof`: buffa 0.9 generates its own deserializer for such a message, which skips unknown keys. `Operation` checks "exactly one" itself. |
| Errors for `curl` | The `Error` detail is repeated in Connect's plain `debug` field. The gateway reads a unary body itself, so an oversized request gets its code in every protocol. | A header: it does not fit per-item errors. |
| Isolation | Dynamic thresholds: a user of a limit may hold as much as is still free. | A fixed quarter of a connection's limit for each chain: four stalled chains would block the connection. A queue at the gateway: it would only add delay to the sequencer's own fair queue. |
| Slow readers | Each call to a chain runs in its own task, and its permit lasts until the result is read. | Polling the calls from the response stream: a reader that stops would suspend a call that holds the registry's or the transport's lock. |
| Network status | Callers share a fetch that started after they called, at most one in 100 ms. | A cache with a lifetime: the same load on the aggregator, but a second gateway could show a lower height than the first. |
| A forged response | Its own retriable code, `INVALID_RESPONSE`, raised only after a registry fetch | A final error: the operation may have executed. `UNAVAILABLE`: a history check could not tell forgery from an outage. |

## Cost of the submit path

`cargo bench -p buttonwood-client` offers 200,000 single-output withdrawals a second for 5 s, from one task
each, over 4 clients and 300 chains that return stored receipts after 100 ms. SDK and gateway have 4 threads
each. Signing and the gateway's transport to the chains are not included.

The machine (32 cores, AMD EPYC) had a load average of 98 to 120 from other builds. Runs alternated:

| Allocator | SDK CPU an operation | Gateway CPU an operation | Added p50 latency |
|---|---|---|---|
| glibc | 24.6, 30.2, 30.8 µs | 8.8, 8.3, 7.0 µs | 21.2, 7.2, 5.9 s |
| mimalloc (and one box fewer in the benchmark) | 18.7, 23.7, 22.5 µs | 6.9, 10.4, 10.1 µs | 15.5, 3.6, 5.3 s |

**No run kept up**, so these are costs under a backlog of seconds, and 200,000/s is not yet shown. At about
22 µs it needs more than the SDK's 4 threads. The glibc profile is flat: `malloc` and `free` are the largest
group, and SHA-256 is 5% of all samples. A `submit` future has 1,536 bytes.

Each receipt repeats its certificate, and the SDK hashes it again; only the checkpoint's signature is cached.
Given that profile, a table of certificates in each stream message was left out. Measure on a quiet
machine before changing anything.
