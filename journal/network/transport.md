# Node-to-node transport

## Problem

About 900 mostly idle processes exchange some 50,000 small frames a second, and a few connections
carry up to 200 MB/s. Wake-ups and system calls cost more than cryptography at that shape. Peers are
killed, paused and partitioned, and a caller must notice within about a second without heartbeats on
every idle connection.

## Design

| Part | Choice | Why |
|---|---|---|
| Authentication | TLS 1.3 with raw Ed25519 keys, then one frame each way with the operator-signed record | No X.509, no expiry that a wrong clock could break, and a refusal can state its cause |
| Tasks | One task a connection reads, writes and keeps its only timer | Senders append to one buffer and wake it, so one scheduler turn is one write |
| Failure detection | Ping after 150 ms of silence while a call is outstanding; [suspect](../replication/failure-detection.md) after 100 ms more, and close after 1 s | An idle connection has no timer |
| Own pause | The 1 s is four ticks, each scheduled when the previous one fires | A single deadline would expire during `SIGSTOP` and close every healthy connection |
| Backpressure | A receiver that has stopped reading, or is in the middle of a frame, sends a pong every 250 ms | It cannot see pings. A successful write proves nothing, because the kernel accepts bytes for a dead peer |
| Slow reader | Above 32 MiB of unsent responses, a response is replaced by a retriable `Overloaded` | Waiting would keep every finished response in memory |
| Request budget | Bytes for each peer, not each connection | Handlers are never cancelled, so reconnecting must not reset the budget |
| Connection limit | A new connection closes the peer's oldest | After a partition the old ones are half open, and refusing would lock the peer out |
| Leader search | One call probes; a round tries each replica once, about every 70 ms, on established connections only | Followers redirect to a dead leader until the election ends, and a handshake with a paused process hangs |

The alternatives in the last column were rejected by argument and not built.

`ring` keeps the build to Rust and a C compiler. rustls marks that provider deprecated because it has
no post-quantum key exchange.

## Measurements

A shared 32-core VM with other builds running (load average 4 to 15), so times are noisy. CPU is the
sum of both ends, two threads with a current-thread runtime each:

```sh
cargo run --release -p buttonwood-transport --example round_trip -- BYTES CALLS PAUSE_MS TASKS
```

| Case | Arguments | CPU a call | Runs | Note |
|---|---|---|---|---|
| Sparse | `200 1000 2 1` | 180 to 318 µs | 6 | 2 writes, 2 reads and 3 `epoll_wait`; one wake-up is the benchmark's own pause |
| The same loop on plain TCP, no TLS or frames | throwaway program | 246 to 291 µs | 3 | Alternated with three of the runs above |
| Back to back | `200 30000 0 1` | 30 to 108 µs | 3 | |
| 100 concurrent | `200 3000 0 100` | 2.4 to 3.1 µs | 3 | 298,000 to 390,000 calls/s; one write for 100 frames |
| Bulk | `1000000 200 0 4` | 2.2 to 3.2 ms | 6 | 436 to 770 MB/s each way |

The sparse cost is within noise of plain TCP: it is the cost of waking an idle thread on this VM. Only
sending fewer messages reduces it. A client's idle connection adds 13 to 14 KiB of resident memory.

### Read-ahead under rustls

rustls reads 4 KiB a system call. `ReadAheadSocket` reads 64 KiB while a transfer lasts, and frees the
buffer afterwards. Seven alternating runs, median and range of CPU a call:

| Payload | With | Without |
|---|---|---|
| 20 KB | 80 µs (58 to 92) | 118 µs (71 to 123) |
| 1 MB | 3.2 ms (2.7 to 3.7) | 3.1 ms (2.4 to 3.5) |

It was expected to help most on the largest frames. There it cuts reads from about 500 to 35 a call and
saves no measurable CPU; that case is not profiled. It stays for the 20 KB case, which won every pair.

### Failover

A throwaway program signalled a mock leader in its own process, started ten calls on each
`GroupClient`, and made a follower the leader 0.9 s later. The clients and both followers shared one
thread. Three runs each:

| Signal | Clients | Last call answered | Redirects |
|---|---|---|---|
| `SIGKILL` | 300 | 83 to 99 ms after the election | 5,200 to 6,000 |
| `SIGSTOP` | 3 | 1.31 s after the signal | 3 |
| `SIGSTOP` | 300 | 1.8 to 2.1 s after the signal | 300 to 3,000 |

The last row is probably the handshakes: all clients dial the followers at the same moment, and a first
call took about 1.2 ms with one end on that thread. Connecting to followers in advance is untried.
