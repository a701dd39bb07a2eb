# Design review of the core crates

A reviewer who wrote none of the code reviewed `merkle`, `protocol`, `runtime`, `messages`, `node`, `metrics`,
`delivery`, `checker`, `aggregator`, `relayer`, `chain`, `rogue`, `simulation` and `example-chain`, and the
workspace's dependency graph. The criteria were: one job a file, one name for one thing, dependencies in one
direction, a pure core apart from its IO, and no duplicate or dead code.

Scripts searched all of these crates for repeated lines, unused public items, unused dependencies and function
names without a verb. Most product code was also read. Of `simulation`'s checks, faults and workload, the simulated
disk and network, and the larger test files, little or nothing was read. No format changed, and no speed was measured.

No bug that loses data or gives a wrong answer was found. That includes the sequencer's new filling of a draft on an
uncommitted parent, and its sharded balance cache.

## Changed

| Finding | Change |
|---|---|
| Delivery received an `ExecutedEpoch` with empty credits for an archived or spam epoch | It has its own type, `ExitLog`. A recent epoch is still shared, not copied. |
| Three caches of epochs, two in `chain` and one in `rogue`, repeated one eviction rule | One `EpochCache`, generic over its value and weight |
| The archive and the spam epoch each proved leaves from one level of a log | `merkle::log::GroupedLog`, with a property test against the full log |
| Exit hashing, the length of an encoding, a token id as a number, the active checkers and the fetch of an unknown chain were each written two to five times | One function each |
| `registry.rs` held formats, errors, rules and queries in 533 lines | Four files |
| `archived_epoch.rs` held a trait, the writer, the reader and the in-memory epoch's reader in 407 lines | The trait, the layout and the reader have a file each, and `Epoch` implements the trait without forwarding |
| `handle.rs` also started the replica, `tables.rs` also held the generic table, and the sequencer's `mod.rs` also held what outlasts a term | Each is split |
| The aggregator's rate limits read the clock inside its async service | `limiters.rs` takes the time as a parameter |
| The SDK compiled `transport` and `runtime`, because `messages` implemented `Service` | Those implementations are behind a feature that `node` enables. The SDK's build has 4 fewer packages of 125. |
| `ReplicaStatus::is_refused` was derived from the prefix of a message | A field of `Problem` |
| `Throttle` was in `delivery`, although it is a general rate limit | It is beside `RateLimiter` |
| `HubError` was only the aggregator's, `ListIncomingExits` was unrelated to `GetIncomingExits`, and a `ClaimPolicy` was often called `filter`, like the `ExitFilter` derived from it | `AggregatorCallError`, `ListExitPositions` and `policy` |
| `Simulation::set_network_delay_ms` had no caller | Removed |

The shared cache differs from the old ones in two ways. The caches of exits now evict the least recently used epoch,
where they evicted the first inserted. A second insertion of a height replaces the first, where two concurrent loads
used to take two entries.

## Tests of the hub's limits

One unit test covered the gateway's limits on hub calls, and none covered a forwarded call at the checker or the
aggregator directly. All new tests pass on unchanged logic.

| Where | What is tested |
|---|---|
| Gateway, real processes | A replay, a nonce below the window, another method under the same signature, and that an invalid signature uses up no nonce |
| Gateway, paused clock | The refill rate, the fifth concurrent call, and a key rotation after the old key has signed the highest nonces |
| Checker | A forwarded call needs a signature by the witness's chain |
| Aggregator | Forwarded headers need a gateway and their chain's signature on exactly them. A replay gets the original certificates. Floods of headers and of reads are held to their rates. |

## Left as it is

| Finding | Why |
|---|---|
| A checker verifies a forwarded call's signature, but not that its `request_hash` is that of the witness. The aggregator does both. | An attestation says only that a witness is valid. A compromised gateway can fill the chain's queue by replaying a real call anyway, and the comparison would hash up to 4 MiB before the fair queue. |
| `list_replicas` is in `deployment` and in `transport::testing` | Tried as a method of `GroupId`, and dropped: it changed over 40 files to remove three lines |
| `Host::real` returns a `NativePlatform` | Two words for one thing, but the second is private, and the first has about 50 callers |
| Several retry loops double their own delay | Each is one line, with its own rule for a reset. A library would need the simulation's clock and randomness. |
| `FairQueue`, `RateLimiter` and `EpochCache` are written here | They are small, take the time from their caller or need none, and iterate in a fixed order, which the simulation requires |
| `ShortInput` pads SHA-256 blocks itself | It is on the critical path; see [witness speed](../protocol/witness-speed.md) |
| The aggregator's `QuotaBucket` resembles `RateLimiter` | It is replicated state over checkpoint time, with a stored encoding |
| The three delivery services repeat their constants, and `rogue` repeats the listing of gaps | Six lines each. Sharing them would take a macro or a trait. |
| `hash_leaf`, `verify_witness` and `Host::with_file_system` have callers only in tests | The first two are the specified interface, and the third injects disk faults |
| Service ids are constants in several crates, with no central list | They are distinct today, and a list would make `transport` name its users |
| The tests of `client` and `cli` depend on `gateway` and `rogue` | Only development dependencies. `docs/architecture.md` now says that its order excludes tests. |
