# Review of 0.2.0

A model that wrote none of the code reviewed c15b583..c3c9e0b, mostly by reading. It compared every changed test with its
earlier form, and looked for wrong answers where the new parts meet.

## Defects

| Finding | Evidence | Status |
|---|---|---|
| One aggregator replica is restored beside two empty ones. Both restart after they have received entries, and before the leader has committed its halt. They then count as intact, and the group signs on the old log under the old key. | `a_restored_aggregator_halts_although_its_empty_replicas_restart_while_they_catch_up` failed | Fixed: the file `started-empty` marks such a disk until its group is checked |
| Two aggregator disks are lost, and their replicas start empty beside the third. Nothing halts, although the third may lack committed checkpoints. Only a chain's report of a lost checkpoint stops the group. | A temporary simulation test found no halt. Creating money that way was not reproduced. | Open, beyond the fault model, and documented |
| The handshake's version was still 1 after the messages between nodes had changed. The changelog lacked the step that stops every node. | Read | Passed on for the release |
| A rewind to a cut does not bring back a refusal record that expired in the lost history. If checkpoint time then stays below its `valid_until_ms`, because no two clocks agree, the refused operation can execute. | `a_refused_operation_does_not_execute_after_its_record_expired_in_a_lost_history` failed | Fixed: the operation [is not admitted](../protocol/time.md#while-a-step-is-undecided) during the lag. That holds with one wrong clock, if the lost history's checkpoint time was not ahead of the true time. |

Halting on one intact and two empty disks looks like a one-line change. But a new group passes through that state, and so does one
that loses a second disk just after the first has caught up. A needless halt costs a key rotation. A fix needs a durable
origin for a group's founders, and a replica that reports `catching up` until its origin is resolved.

A release build deleted staged epochs without checking that their block regenerates them. Fixed: [every block is verified](../chain/compact-history.md#verification).
The review found no valid input for which a block differs.

## Changed tests

| Test or check | Change | Verdict |
|---|---|---|
| Simulation: checkpoint time | Switched off for a whole run with an outage and one wrong aggregator clock | Weakened. Restored: time may then lag only in a status that reports `time_lag`, and never leads. No violation in seeds 0 to 1,299, of which 16 have both faults. |
| Simulation: late executions | The same | Weakened: with one wrong clock and one replica down, an operation did execute after its true expiry. [Fixed](../protocol/time.md#while-a-step-is-undecided), and the check is restored. |
| Simulation: quota | Excuses an epoch during which the quota changed | As strict as 0.1.0 on its workloads, which changed no quota. It no longer catches a sequencer that ignores a known quota for one epoch; `a_sequencer_stays_within_a_lowered_quota_before_its_next_certificate` tests that. |
| Simulation: justified errors | `INSUFFICIENT_BALANCE` may follow from another signing, and `EXPIRED` from a checkpoint's time | Both follow the design, and a new check covers finality. The first also accepts a signing that was sent after the answer. |
| Simulation: final export | Retries until a chain knows of a key rotation | Accepted: the timeout and the audit are the same |
| SDKs: a refusal after an unanswered attempt | Is final | Follows P7 |
| Benchmark: late rows behind a slow generator | Exit code 2 instead of 1 | Still no pass |
| Rebalancing: under 70% of the nodes move | Nodes move only to new hosts | It no longer bounds the number of moves |
| All others | Moved, renamed, adapted to an intended change, or tightened | As strict |

`fixtures/0.1.0` lost only lines of messages between nodes. Its other edits rename a crate or a type, or refuse duplicate topology
keys. `network.tar.xz` is unchanged.

Seeds 713 and 808 failed because a sequencer stopped on a corrupt run of the id index after the last fault, and the simulation did not
restart it. Both pass since 0968ef5.

## Read without a finding

- The sequencer's core, execution and shell: ids, claims, refusals, balances and quota over unapplied epochs.
- The id index: flushes, merges, truncation, snapshots, rebuilds and the rows of 0.1.0.
- Abandonment and rewinding, with the id index, blocks, the migration and batched applying.
- The order of a network backup, accepting a loss, and pipelined checkpoints.
- Block encoding, merged recordings, archive repair and discarded segments.
- Steps of checkpoint time, and a payout's ids, guards, parts and look-ups.

## Not read

The IFMA signature verifier, delivery and relayers, TLS, placement and the controller, failure detection, the Raft log's writer, the
layout of whole archived epochs, listings, the input readers, a payout's settlement, and the TypeScript and Python code.

## History and the object store

Another model that wrote none of it read what changed after cd4a320 in storage, the chain's state and epoch store, the aggregator's
checkpoints, offloading, repair and backups.

| Finding | Evidence | Status |
|---|---|---|
| An offload stages the checkpoint of an unstored certificate again. If release 0.1.0 had archived it, and it was among the 64 sequences of the first block, that block had a gap. Every aggregator replica then panicked on the same entry, at every start. It takes an offload before that block, as while an aggregator that was restored from a backup of 0.1.0 is halted. | `a_block_is_written_after_an_offload_has_retained_a_checkpoint_of_the_first_release` failed | Fixed: a block leaves out checkpoints with a record of their own |
| A descending posting search that had read a bucket's row of over 128 KiB and then a page stopped above its range. The next search repeated it, so a wallet's history never advanced. | `a_search_stops_only_inside_its_range_although_a_large_row_follows_the_pages` failed | Fixed: a search stops only inside its range |
| An ascending search could stop above its range. As a page token, that skips entries that are certified later. | `archived_pages_keep_the_tables_bounded_and_searches_exact_across_truncations` failed once it checked each cursor | Fixed likewise |
| A `Recall` carries a whole record, which may exceed the largest command of 16 MiB, since a witness may have 48 MiB. Proposing it would stop the sequencer, so that chain could not return to a cut below that epoch. | Read. No such epoch was built. | Fixed, for the migration too: a large command travels in parts |

| Test | Change | Verdict |
|---|---|---|
| The frozen hash of blocks | A new value for a format that no release has, and it now covers a packed epoch too | Stricter |
| `an_audit_passes_without_an_exit_although_every_replicas_archive_is_corrupt` | Distinct recipients keep the block large enough for its 60 corrupt bytes | As strict: the same offsets and assertions |
| The posting tests | They write the first batch as 0.1.0 did, and later ones to the archive | As strict. None checked that a cursor is inside the range; all now do. |
| `restored_replicas_catch_up_and_a_wholly_restored_chain_never_forks` | Waits until each restored replica has caught up | Follows the documented steps, and the explanation holds by reading. A quorum's heartbeat makes a chain ready while only its leader and the replica that was rolled back had the last epoch. A replica has caught up only with all that both peers reported. |

Read without a finding:

- The order of upload, comparison, commit, flush and deletion; pinned starts against views, exports, imports, linked files, the scan and repair.
- Applying reads no cold record, and appends the same bytes for any flush times and for entries of 0.1.0.
- Rewinds and abandonment below blocks, posting pages and segments. An object's name has its hash, so a restored group cannot reuse one.
- A failed cold read is an error on every path. The indexes of transfer ids and claims are local.
- `object_store` 0.14.3 with a static credential and the project's connector: create-only writes, and no redirect, proxy or environment.
  A host's bundle has only the credentials of the groups that it runs.
- The reuse of a backup's parts, the objects that its log adds, the disk guard, inline applying, and the restart of a sequencer after an accepted loss.

Left as it is: `Recall` and `MigrationStep` both
move records by a replicated command. `archive/repair.rs` also reads the blocks of an upload.

## The last changes

Another model read the code changes of `b76444f..692296d` that it had not written, but only part of the `user_calls` example. It found no wrong answer
and no loss of data. Its own changes, `8f63a33` ([retired operator keys](../product/public-tls.md#retired-operator-keys)) and `9d84b5c`, were then read by a second model, without a finding.

| Finding | Status |
|---|---|
| `87bf5d8` added a serde attribute, which failed `every_released_definition_is_unchanged` | Fixed in `fixtures/0.1.0/schema.txt`. The keys and their types are unchanged. |
| Only an overloaded sequencer sets `skips_block`, and the simulated wake-up delay is always zero. So no seed, and no run at 15,000 transfers/s, has small packed epochs between staged ones. | Open. A unit test compares two replicas' rows. Rewinds, offloads and repairs of such a history were only read. |
| A rebuild holds the entries between a peer's flush and its own log in memory, and has no named bound for them | Left. The peer's log bounds them. |
| `ReplicationTable` repeats the fields of `ReplicationSettings` | Left. The compiler refuses a difference. |

| Test or check | Change | Verdict |
|---|---|---|
| Simulation: a disk loss beside a corrupt peer | `9da8fbc` skipped it. Since `3753b95` it is injected, and undone if the group stays stopped for 30 s. | **Less strict** since `92b1847`, which compares applied indexes instead of logs. It also excuses a group whose peer has the entry but has not applied it, the state that `c879c5f` fixed. That needs a short log retention, a corruption and a disk loss in one group. A group test covers `c879c5f`. Mended since: it compares logs, and applied indexes only while the damaged replica leads. |
| Simulation: the store's corrupt reads and writes | They invert different bits | As strict. Each still corrupts. |
| Benchmark: the recovery check | Compares all groups concurrently, with the current records and credential | As strict: the same 90 s and conditions |
| Benchmark: `coverage` | New. It fails a run whose reads all failed. | Stricter |
| Benchmark: `retriable_errors` | Since `9d84b5c` the SDK reports a response as `UNAVAILABLE` if it verifies under the registry before a rotation that the client learned of within 20 s | Less strict in that window, in which an honest node's response can be stale. No such response is accepted. |
| Benchmark: more proxy threads and lanes, and a repeated `umount` | Capacity of the harness | No limit, workload or assertion changed |
| The gateway's spacing of calls | New expected times | Follows the intended change, and has two more cases |

Read without a finding: the atomic rewrite of a log that is extended backwards, and its recovery after a crash; the choice of a history form by a
replicated flag; the arithmetic of the overload delay and of the filters' cache; and `deploy wait`'s reload of the records.
