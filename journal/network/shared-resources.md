# Bounds on shared resources

Release 0.1.0 had fair queues for requests, but one party could still exhaust resources around them: a gateway's memory, a
listener's handshakes, the resolver's threads and the log. [Isolation](../../docs/isolation.md) has the resulting bounds.

The five tests in `crates/cli/tests/end_to_end/shared_resources.rs` run on real processes, and each failed before its fix.

| Problem | Test |
|---|---|
| A chain could send a text of many megabytes, which a gateway copied for each operation of a batch | `lying_chain_cannot_make_a_gateway_hold_its_long_texts`, with a 30 MiB role and a 40 kB error |
| Idle connections took all 1,024 handshake slots, and peers waited in the listen backlog | `idle_connections_do_not_keep_a_peer_out`, with 5,000 from two addresses |
| Unread streams passed the limit on a client's buffered bytes without a refusal | `unread_streams_of_one_address_share_one_limit`, with 300 streams over 40,000 exits |
| A client that uploaded too large a body got a broken pipe instead of the error | `client_that_reads_only_after_its_upload_learns_that_the_body_is_too_large` |
| A node hung when its standard error was a full pipe | `node_serves_while_nobody_reads_its_standard_error` |

## A chain's replies

One limit for the whole service cannot work: a page of epochs needs 64 MiB, and a lying chain could answer every small call with
that much. So each request computes a size that no honest reply exceeds. The transport compares it with the frame's header, and
skips a larger frame without buffering it.

A size limit alone is not enough, because a gateway copies an error text for each operation, and a shared certificate for each
receipt. Both are bounded when they are decoded. A text is truncated, so its error code still reaches the client.

## Handshakes

A peer is unknown until its handshake ends, so no slot can be reserved for known peers. A larger semaphore only raises the number of
idle connections that fill it. Instead a new connection always gets a slot, if necessary the oldest of the address that holds the most.
Idle connections then displace only each other.

There are 4,096 slots because every replica of 1,000 chains may connect to one aggregator replica at once. An address may start
1,000 handshakes a second, about a fifth of a core. An IPv6 host usually has a whole /64, which therefore counts as one address.

## Unsent responses

A response counts toward its address until its bytes are dropped. Local connections are separate clients for items and requests, but share
this account. A large message's size is known only after it is encoded, so an account encodes one at a time, and checks its limit first.

The HTTP layer does not poll a body while it cannot send, so the body cannot time itself out. It hands over copies of 64 KiB, since a slice
would keep the whole frame, and a task drops the rest after a stall.

Closing a socket with unread bytes resets it, and the client loses the response. So the gateway discards up to 64 MiB of a refused body.

## Name resolution

The system's resolver blocks its thread and cannot be cancelled. In the runtime's blocking pool, retries for one slow name filled the
pool. Each name now has one thread outside it, and concurrent callers share the result. Names come from node records, which bounds the
threads. Two unit tests in `crates/runtime/src/resolver.rs` cover this.

## The log

A log line goes to a queue, and a thread of its own writes it. A full pipe or a stalled disk then loses lines, which are counted, and blocks
nothing. The thread ends when the queue is empty, so a quiet node has none. A node waits up to 1 s for the queue before it exits.

Warnings are limited for each call site, so a peer that provokes one cannot displace the others. It can still hide the same warning
about another peer.

The CPU cost of these bounds was not measured.

## A test for each bound

In each of these tests, one party takes all that it can while another's transfers settle. `abuse` is the benchmark's scenario, which
`crates/bench/tests/faults.rs` runs at a small scale.

| Bounds | Tests |
|---|---|
| Handshakes, log, a chain's replies, unsent responses, searches, hub calls | `cli/tests/end_to_end/shared_resources.rs` |
| Name resolution, large claims, uploads, JSON encoding | `abuse`. Unit tests check each bound's value. |
| A gateway's connections, requests and items | `cli/tests/end_to_end/public_port.rs`, `client/tests/mock_cluster/failures.rs` |
| Exit quota, claims by source | `bench/tests/rogue/spam.rs`, `cli/tests/end_to_end/stopped_chains.rs` |
| Repeated submissions, refusal records, memory for calls, large replies, fetches from the aggregator | `simulation/tests/simulation/floods.rs` |
| Read threads | `cli/tests/end_to_end/read_floods.rs` |
| Aggregator and checkers | `aggregator/src/tests/cluster.rs`, `bench/tests/rogue/lies.rs` |
| Delivery: rates of requests, messages, connections and announcements | `relayer/tests/delivery/floods.rs` |
| Delivery: look-ups, windows, changes of relayer | `isolation.rs`, `healthy.rs` and `lying_nodes.rs`, in the same directory |

Three floods do not reach their bound, which only a unit test does. Searches would need 5,000 requests a second on the test's two chains.
The queue for retirement proofs would need a history of over 8,192 checkpoints. No test sends more than 1,000 handshakes a second for long.

Reviewing the list found three shared resources without a bound: the bytes of large requests, the kernel's send buffers, and the
aggregator's disk reads under its lock. It also found [a bound that did not hold](abuse.md#changes-to-the-product). The list of what a leader
needs lacked only its data directory, whose loss already ended the process.

## Interrupted commands

`cli/tests/end_to_end/operator/interruptions.rs` kills a host, and then each command at 17 delays from 4 to 500 ms, repeating it each time.
It covers pausing, resuming, closing and admitting a chain, quotas, the threshold, removing a checker, `add-key`, three rotations,
`deploy backup` and `deploy replace-host`. It found no defect. The kills fall at times, not at named steps.

A kill between a command's last step and its exit has two harmless effects: repeating `rotate-key operator` rotates again, and
repeating `deploy backup` says that the complete backup exists. `add-checker`, `list-token`, `set-time` and `accept-loss` are not in this test.

## Waves of handshakes

An address's rate limiter was dropped with its last pending handshake, on the guess that a peer that waits limits itself. But it then got a new
burst of 4,096 with each wave. A limiter now stays until it is full again. In the unit test, 14,096 of 101,000 handshakes in 10 s are admitted.
No flood of real handshakes was timed.
