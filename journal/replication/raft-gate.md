# The Raft gate: openraft stays

**Problem.** A small epoch costs 3.8 ms, mostly for tasks, channels and allocations in cold memory. Both followers' main threads take 390 µs of that.
One synchronous loop for each replica needs a Raft library without IO, and openraft keeps its engine private. The gate for replacing it had two conditions:
those threads fall below 220 µs, and the library can be trusted with money.

**Decision.** `raft` (raft-rs) 0.7.0 meets the first condition and fails the second. openraft stays, and everything above it moves into one loop.
That gets 64 to 80% of the followers' gain.

## Method

[`experiments/raft-gate`](../../experiments/raft-gate) has one follower loop with three variants. Each has TLS, the product's durable write with its `statx` and `flock`,
heartbeats, pings, late commits, and the product's state machine and store on another thread. None has elections, the restart gate, reports or reads. The leader is a skeleton.

The product (`9a4b1f3`) and the variants ran at once on the same two cores, with `peak`'s distributions. Compilers saturated the other cores, and the hypervisor took 13 to 29%
in one sample. So every time is about three times that of a quiet machine, and only ratios count.

| Chains, storage | Epochs/s: product; variants | Product | Product, at the variants' rate | No library | raft-rs | openraft in the loop |
|---|---|---|---|---|---|---|
| 8, disk | 31; 119 | 3,783 | 985 | | 381 | 596 |
| 8, disk | 27; 111 | 4,466 | 1,086 | 339 | 400 | |
| 5, tmpfs | 30; 73 | 3,233 | 1,329 | | 379 | 631 |
| 5, tmpfs | 33; 79 | 2,731 | 1,141 | 258 | 299 | 491 |
| 5, tmpfs | 39; 78 | 2,507 | 1,253 | | 346 | 530 |

Figures are µs of both followers' main threads for each epoch. **The product stretched its epochs** in every run, because it saw a slow machine, so its own column overstates its cost.
The next one divides its time for each second by the variants' epoch rate, as if the missing epochs were free. It also contains the benchmark's reads, about 5%.

| Scaled to a quiet machine | raft-rs | openraft in the loop |
|---|---|---|
| By that column, as 390 µs | 100 to 150 µs | 165 to 235 µs |
| By the variant without a library, as the 120 µs of an earlier skeleton | 140 µs | 230 µs |

So raft-rs passes, and openraft is at the limit. The difference is 60 to 90 µs an epoch, or 0.3 to 0.4 cores at `peak`. All variants switch context 3.2 times an epoch, so it is
openraft's code and tasks, not wake-ups. Disabling its tick changed little: 1.67 times raft-rs, against 1.53 to 1.66.

**The leader was not measured.** openraft has more tasks there, so the difference is probably larger.

Two profiles of the product's followers' main threads agree that openraft itself is a small part:

| Kernel | Tokio | Allocator, copies | openraft | `replication` | TLS | `transport` | HTTP | Other |
|---|---|---|---|---|---|---|---|---|
| 28 to 29% | 24% | 10% | 9 to 10% | 6 to 7% | 5% | 4% | 4 to 5% | 9% |

## Trust

| For raft-rs | |
|---|---|
| Use | It is TiKV's Raft, and a port of etcd's |
| Fit | No IO, tasks or clock. It has pre-votes, ReadIndex, leadership transfer and asynchronous syncs. The follower's adapter is about 100 lines. |

| Against | Evidence |
|---|---|
| Last release | 0.7.0, on 6 March 2023, by its changelog. Any later fix would need a Git dependency or a fork. The repository's current activity could not be checked. |
| Advisories | It needs `fxhash`, which is unmaintained (RUSTSEC-2025-0057). Its default codec is `protobuf` 2.28, whose parser overflows the stack (RUSTSEC-2024-0437). The product could avoid parsing protobuf, as the experiment does. `deny.toml` checks only licences, so it would report neither. |
| **Log reversion** | A replica may return with an old or empty disk. In raft-rs its first heartbeat is then fatal (`RaftLog::commit_to`), and the leader never lowers its `matched` index (`Progress::maybe_decr_to`). A user reports this crash loop on 0.7.0: [curvine#1718](https://github.com/CurvineIO/curvine/issues/1718). openraft has `allow_log_reversion`. |
| The restart gate | It relies on that reversion. With raft-rs the product would rewrite messages and the leader's progress, which is Raft logic of its own on the path that protects confirmed data. |
| Membership | Both have joint consensus, and the product uses neither: a group is three fixed indexes, and a replacement is a new incarnation with an empty log. That is log reversion again. |
| Old logs | The product's first entry has index 0, which raft-rs reserves. Every stored index would need an offset. |
| Simulation | Election timeouts come from `thread_rng`, so the product would have to override them to replay a seed. |

Log reversion decides: the product's main fault is the case that this library treats as a broken invariant.

## What the loop above openraft should do

As `with_openraft.rs` does:

- Read the socket, call `append_entries` and write the reply in one task, with one request for all frames of a read.
- Start the write inside `RaftLogStorage::append`, and complete it from the loop. No writer task.
- Answer pings in the loop, with one timer.

The experiment's `apply` returns before the thread has applied the entries. The product would have to track the applied index itself for reads and flushes.

Reopen the gate if raft-rs releases a version that tolerates reversion, if openraft publishes its engine, or if a profile of the finished leader's loop shows over a core in openraft.
