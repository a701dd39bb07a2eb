# The changes of 0.2.0 against their libraries

A model that wrote none of the code read it at `0dea60a`. This extends the reviews of the [network](tls-and-rpc-assumptions.md) and
[storage](raft-and-storage-assumptions.md) libraries. Claims about Linux are reasoned, not tested.

## Defect

`http::Uri` accepts any text as a port, so `deploy generate` accepted an object store at `:99999` or `:61O1`. Such an endpoint is now refused.

## `unsafe` outside the signature crate

| Use | Outcome |
|---|---|
| `setsockopt(TCP_RTO_MIN_US)` | Replaced by nix's `sockopt_impl!` |
| `prctl(PR_SET_THP_DISABLE)` | Replaced by rustix |
| Registering the ring with tokio | Stays. tokio 1.55.1 deprecates the safe constructors of `AsyncFd` as unsound. `IoUring` owns its descriptor, and is never replaced. |
| Pushing a write to the ring | Stays. `io-uring` has no safe submission. The buffer is freed only after the last completion. |
| `GlobalAlloc` | Stays. The trait is `unsafe`, and the choice at run time [saves memory](../measurements/memory.md) in each quiet replica. |
| `malloc_trim` | Stays. It has no precondition, and the review knows no safe wrapper. |
| `EXT4_IOC_SHUTDOWN`, in the benchmark only | Stays. A custom ioctl is `unsafe` in rustix and nix alike. The call first checks that the file system is the benchmark's own image. |

## Confirmed

| Assumption | Checked in |
|---|---|
| A ring write is durable when it completes, and a short one is continued | Our `WriteRing`: one write in flight, each with `RWF_DSYNC`, and no linked operation. An error or a cancellation leaks the buffer and drops the ring. |
| Submitting does not wait for the completion | io-uring 0.7.17 `submit_and_wait` sets no `GETEVENTS` for it |
| The ring's `flock` cannot block its own process | A replica opens its segments only before it enables the ring |
| `mi_is_in_heap_region` accepts the system allocator's pointers | libmimalloc-sys 0.1.49, `v3/src/page-map.c`: it checks the range, the commit bit and the submap |
| Deferred input never delays a runnable task | tokio's `park` skips the hook while work is pending |
| An unread response holds one chunk in hyper | hyper 1.13.1 `PipeToSendStream`. Our timer frees the rest, but the reset is sent only once the client reads again. |
| Cancelling the wait for a lazy follower's batch loses no request | openraft 0.10.2 `stream_state.rs`: the stream is an `unfold`, which keeps its future |
| A late, deferred purge is harmless | Our `Index::purge` ignores an id that is already purged |
| A table's checksum covers its whole file | lsm-tree 3.1.14 `table/writer`. Our check of the manifest holds the tables' lock. |
| An object store cannot return another range unnoticed, and a malformed URL does not panic | object_store 0.14.3 `get_range_meta` and `try_authorize` |
| A retried upload replaces nothing | `PutMode::Create` sends `If-None-Match: *` each time |

## Left alone

- lsm-tree's `ChecksummedWriter` hashes a whole buffer even after a short write. If the rest then succeeds, the scan rebuilds an intact table.
- object_store limits the size of neither an error page nor a body that exceeds its range. Only our timeout bounds them.

No short write was injected into the ring.

## rustls, hyper, h2 and connectrpc

Another model read their users' changes since `c15b583` at `b76444f`, beside the source of rustls 0.23.49, rustls-webpki 0.103.17,
hyper-rustls 0.27.11, hyper 1.13.1, h2 0.4.21, connectrpc 0.10.0 and connect-web 2.1.2. That covers the Rust SDK's connector and silence
detector, the gateway's TLS, bodies and subscriptions, the object store's HTTP client and the TypeScript SDK's `fetch`.

| Wrong assumption | Checked in | Effect | Outcome |
|---|---|---|---|
| An error that `fetch` throws counts as a transport failure | connect's `ConnectError.from` returns a `ConnectError` unchanged, with its details | The TypeScript SDK fetches a certificate inside `fetch`, on an unauthenticated connection. That call's error became the answer to the caller's submission. **Anyone on the path could forge a final error, with no key**, and cause a second payment. | Fixed. `an error from a server that has not proved its certificate is never final` got `INSUFFICIENT_BALANCE` before. |
| A certificate with `CA:FALSE` vouches only for itself | webpki's `anchor_from_trusted_cert` keeps only the subject, key and name constraints | Each node in a CA file can issue a certificate for any host. The SDKs' own pins are per server, so they are not affected. | Documented. Not reproduced. |

The same reading closed the gap of [retired operator keys](../product/public-tls.md#retired-operator-keys).

| Confirmed | Checked in |
|---|---|
| The Rust SDK lacks that forgery | connectrpc's `find_connect_error_in_chain` would pass such an error on too, but `connect_with_tls` returns only its text |
| The unverified connection's session is never resumed by a verified one | rustls `compatible_config` compares the verifier, and each configuration has its own cache |
| `is_certificate_error` finds rustls's error, and an IPv6 literal is a valid name | hyper-rustls wraps it in a further `io::Error`, and strips the brackets |
| `with_tls_config` does not panic | It asserts an empty ALPN list, and sets the list only on its own copy |
| A cancelled call leaves no connection attempt half done, and two servers that probe each other cannot deadlock | connectrpc's `SharedState::reconnect` runs the attempt on its own task, under `establishment_timeout` |
| A pre-encoded page has the call's format | connectrpc chooses a stream's codec with the same `Protocol::detect` |
| A stalled body is not polled, and holds a bounded amount | hyper `PipeToSendStream` holds one chunk, and h2 `Stream::capacity` up to 400 KiB more. The client's account counts both. |

Left alone: the silence detector's probe is an ordinary stream, so it waits when a connection has all 8,192 streams open. A live server can then count as
silent until hyper's next ping is answered. That costs a retry, and was not reproduced.

## The failover test's harness

`fc184dc` is as strict as before. The assertions, workload, timeouts and attempts are unchanged, and the fault still needs a large held
chunk and an entry that neither follower has. A count of zero now passes the earlier chunks instead of failing the set-up. They hold no
new entry, because the count is taken after them. Claims that slip past, or stall, still fail the test. Neither form proves that the unreplicated
entry is the one with the claims.

## Input files

The readers got 148 variants of their files, as editors and spreadsheets save them. None was misread or crashed.

| File | Variants | Expected result | Refused with the cause | Other |
|---|---|---|---|---|
| Payout | 60 | 29 | 31 | |
| Allocations | 59 | 30 | 29 | |
| Topology, with a controller and an object store | 29 | 12 | 14 | Two other bucket names are used as written, and a removed optional key gets its default |
