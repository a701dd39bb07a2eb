# What the network code assumes of its libraries

## Problem

The transport, the public port and both SDKs rest on behaviour of their libraries that no test of ours
states. A model that had not written the code listed those assumptions and read each in the library's
source. Versions: rustls 0.23.49, tokio-rustls 0.26.6, tokio 1.55.1, tokio-util 0.7.20, hyper 1.13.1,
hyper-util 0.1.23, h2 0.4.21, connectrpc 0.10.0, borsh 1.9.0, ed25519-zebra 5.0.1, connect-web 2.1.2 and
Node.js 20.20.2.

None of the wrong ones gave a wrong balance or receipt. They caused stalls and leaks, and one kept a
revoked key in force.

## Wrong, and fixed

Each has a test that failed without its fix, except the last.

| Assumption | Checked in | What happened | Fix |
|---|---|---|---|
| A rotation ends the old operator's access | Our `Endpoint`; TLS authenticates only once | An open connection could make admin calls until the new operator connected to that node | It is closed at its next request. Closing it at once would lose the reply to the rotation itself. |
| A future that nobody polls holds nothing | connectrpc `SharedState::reconnect`, and our `Verifier`: both wait on a fair mutex | `TransferStream` keeps its future when `receive_epoch` is cancelled. The mutex was handed to it, and every submission to that server then hung. | A task receives each response |
| A server that a probe found silent is probed again | Our `Retry` | Only `UNAVAILABLE` probed. While the others said `WRONG_CHAIN`, it was skipped forever. | Any server-specific error probes while a server is marked silent |
| A live server accepts within 100 ms of the fastest | Our probe | A distant server was silent at every probe, so near servers that accept and then fail hid it | Late answers are timed, and extend the next probe's deadline |
| A connection attempt tries every address of a name | hyper-util `ConnectingTcpRemote` | Only if the connector has its own timeout to divide. The TLS connector had none, so a silent first address took every attempt. | One connector with a timeout for both schemes |
| The PEM parser accepts a byte order mark | rustls-pki-types `pem.rs` | It skips that section. The gateway and the CLI removed the mark, and `TrustRoots::from_pem` did not. | It does |
| Aborting a `fetch` closes its connection | connect-web sets `redirect: "error"`; [undici 4627](https://github.com/nodejs/undici/issues/4627) | After one garbage collection the signal has no effect, so each ended subscription kept its connection and its slot at the gateway | `redirect: "manual"` |
| A server learns that its client is gone | Our RPC server never pings, and hyper has no probe for HTTP/1.1 | After a power loss, the socket and any partial request stayed until 16 newer connections displaced it. An HTTP/1.1 `SubmitStream` stayed forever. | TCP keepalive after 120 s. The test reads the option; no test drops packets. |

Two simpler fixes for the probe were rejected by argument. If marks expire, calls return to a zone that is
still cut off. If a late answer only clears the mark, the next probe moves the routes off that server again.

## Right

| Assumption | Checked in |
|---|---|
| A verifier that accepts any key still needs proof of possession | rustls `verify_tls13_signature_with_raw_key`, and our test with a mismatched key. Our handshake then binds the key to a signed record. |
| A client without a key is refused | rustls `client_auth_mandatory` defaults to true |
| No session is resumed between nodes, so each connection checks the current records | Tickets and both caches are off |
| The public port takes no early data, and a new certificate drops old sessions | rustls `server/builder.rs`: the limit is 0, and each configuration has its own cache |
| A long connection does not exhaust AES-GCM | rustls updates TLS 1.3 keys after 2^24 records. It closes a TLS 1.2 connection, which the SDK retries. |
| A TLS write may stay buffered | tokio-rustls `poll_write`. The handshake and the connection's task both flush. |
| A write never returns 0 for a non-empty buffer | The same function returns `Pending` |
| An empty read is a clean close, and truncation is an error | tokio-rustls `poll_fill_buf`. Frames carry their length, so neither yields part of a message. |
| A length prefix allocates little | Frames grow as bytes arrive. borsh reserves at most 4 KiB for a vector, or 1 MiB for bytes. |
| A `Notified` sees `notify_waiters` before its first poll | tokio `notify.rs` records the call count at creation |
| Cloning a `PollSemaphore` drops its waiting acquisition | tokio-util `poll_semaphore.rs` |
| Cancelling a send, a receive or an accept loses nothing | Each changes state only in the poll that completes it |
| An accept error such as `EMFILE` is temporary | The three listeners had a copy each of the retry; it is now `Listener::accept`, with a test |
| Batch and single Ed25519 verification agree | ed25519-zebra `batch.rs` and `verify_prehashed`: both multiply by the cofactor and require a canonical `s`. The TypeScript SDK passes `zip215: true`. |
| A client that sends nothing is closed | connectrpc `serve_connection`: 30 s for protocol detection and HTTP/1.1 headers. Our TLS handshake has 10 s, and the monitoring port 10 s in all. |
| A subscription does not count as idle | connectrpc keeps its request guard in the response body |
| Graceful shutdown ends | It does not in connectrpc while a stream is open; our drain has its own 1 s |
| A refusal before the RPC layer reaches a streaming or gRPC client | connectrpc `into_http_response` follows the request's protocol |
| The library resends no request that may have executed | connectrpc `SharedState::send` resends only what hyper returns unsent |
| No transport failure is final | Both SDKs retry every error that lacks our detail message |
| A request is not inflated past its limit | connectrpc's compression features are off |
| Small messages do not trip h2's DATA frame budget | h2 `counts.rs`: it scales with the connection window, and is returned as frames are read |

## A slow uplink in the Rust SDK

hyper's keepalive waits for the pong alone, and the ping queued behind the request bytes in the socket. The SDK now
sets `TCP_NOTSENT_LOWAT` to 16 KiB on Linux, so the backlog stays in h2, which sends a ping before it.

One attempt at 1 MB of operations, on loopback with `tc tbf` towards the server and an MTU of 1,500. Queues of 100 and
500 ms had the same outcomes, in one run each:

| Uplink | Before | After |
|---|---|---|
| 2 Mbit/s | Ping timeout | 4.2 s |
| 1 Mbit/s | Ping timeout | 8.5 s |
| 512 kbit/s | Ping timeout | 17 s |
| 256 kbit/s | Ping timeout | 34 s, with an `attempt_timeout` of 60 s |

With one queue for both directions, 1 Mbit/s passes, but 512 kbit/s fails at the end of the upload, when the receipts
are sent. In ten alternating runs of the `submit` benchmark on a busy machine, the SDK took 12.9 to 18.1 µs of CPU for
each operation before, and 12.7 to 18.0 µs after.

Two options were rejected without a build. A timeout that grows with the bytes sent delays the failover of a busy
client. A probe on a second connection hides a dead connection to a live load balancer.

## A silent gateway in the TypeScript SDK

`fetch` has no ping, and a shorter attempt timeout would cancel calls that wait for an epoch. So waiting calls probe
with an empty `SubmitBatch`, which a gateway answers alone. A probe can also be late because of the client's own
uplink, event loop or browser connection limit. A call therefore moves only if another gateway answers first, and only
once. Leaving two silent gateways took 2.6 s, where each had cost an attempt timeout of 21 s.

## Limits that stay

- **A link that queues more than 1.5 s looks like a silent server**, and so can a slow downlink, where the pong waits
  behind responses in the gateway's socket. A longer timeout would lengthen every failover.
- **Cancelling many calls at once can close the connection.** h2 sends GOAWAY above 20 streams that are reset
  before the server has accepted them ([h2 668](https://github.com/hyperium/h2/pull/668)). connectrpc has no setting
  for it, and the other calls are retried. Not reproduced.
- **Eight unread `SubmitStream`s fill a connection's window** (2 MiB each, of 16 MiB). That stalls one client, or
  the clients that a proxy multiplexes onto one connection. Not reproduced.
- **The TypeScript SDK cannot limit a response's size.** connect-web allocates whatever length a stream message declares.
- **Between nodes, the addresses of a name are tried in turn**, so a silent first one takes the whole handshake timeout.
