# The restart gate

## Problem

Raft assumes that a replica keeps what it synced. A restored backup, an empty disk or a damaged log
record breaks that, and looks like an ordinary restart. The replica can then vote twice in a term,
or help to elect a candidate that lacks an entry which it had acknowledged.

## Design

Every start passes a gate. `crates/replication/src/gate.rs` is the pure state machine, and
`startup.rs` drives it.

| Rule | Implementation |
|---|---|
| Ask all peers, with a fresh nonce | Peers answer from the log's in-memory state, unsynced entries included, even behind their own gate. Raft is not started until both have answered. |
| No appends below the highest term, no votes at or below it | Before Raft starts, the replica stores a vote for itself in that term. Raft then follows that term's leader and deposes earlier ones. `may_grant_vote` checks votes and pre-votes too. |
| Vote or campaign only for a log as recent as the highest reported | `may_grant_vote`; elections stay disabled, and leadership transfers refused, until `observe_log` holds. |
| Replies are bound to the process start | A reply travels on its request's TLS connection. Probes also echo the nonce. |
| Explicit init | The admin call probes both peers, needs them empty and past their gates, and then runs the role's own check. |
| Replacements | A probe carries the sender's signed record, which the peer syncs into its log before it answers. Requests are checked against the highest incarnation before and after they are handled, and so is every reply. |

## Decisions

- **Start Raft after the gate, instead of gating a running Raft.** With no Raft instance there is
  no message or timer that could be overlooked.
- **Store the term floor as a vote, instead of filtering appends.** A filter alone would leave the
  replica rejecting a live leader of a lower term, which nothing deposes.
- **A later round only lowers the log floor.** A peer can report unsynced entries and then lose
  them, and no candidate could reach that floor. The replica asks again while it is below the floor
  and its log does not grow. Each complete round is a valid bound by itself, so the minimum is one
  too. The term floor of the first round stays, because later votes are on this disk.
- **Reports carry all known incarnations.** A rolled-back replica has forgotten whom it fenced, and
  could take the report of a replaced peer that is still running. The other peer's report corrects
  that. Stored records also give a restarted peer the replacement's address.
- **A damaged log is a rollback.** Recovery keeps the valid prefix and the gate does the rest.

## Evidence

`crates/replication/tests/group` runs the real code under the simulated host. With the floors
removed from `may_grant_vote`,
`an_old_disk_that_passed_the_gate_does_not_vote_for_a_log_below_the_floor` fails.

## Model check

`crates/replication/src/gate/model` puts the real `Gate` in front of a minimal Raft, and `stateright`
explores every reachable state. **It found no violation.**

```sh
cargo test -p buttonwood-replication --lib gate::model -- --nocapture
cargo test -p buttonwood-replication --lib larger_bounds --release -- --ignored --nocapture
```

In every state, a term has had at most one leader, no two commits conflict, a current replica has synced
every committed entry, and every leader holds those committed up to its term. In some state, the replica
of the last disk fault is elected and commits. Where restarts are allowed, some later round lowers a floor.

| Fault | In the model |
|---|---|
| Lost message | Any message, at any time. A request can be repeated without limit. |
| Delayed, reordered | "Delayed" requests and reports at a time wait indefinitely, across restarts. Votes and acknowledgements all take effect arbitrarily late, but only in the process start that asked. |
| Restart | A crash keeps any part of the unsynced entries. A power loss restarts everyone and keeps none. |
| Rollback | To any earlier term with any prefix of the log or of the last overwritten log, with or without its fences. That includes a wipe. It is not counted as a restart. |
| Replacement | A higher incarnation starts on an empty disk, and the old process keeps running. |
| Second disk fault | Only after the first replica has reached its log floor and synced. |
| Gate rounds | Unbounded. |

| Disk faults | Terms | Entries | Delayed | Restarts | States | Test |
|---|---|---|---|---|---|---|
| Rollback | 2 | 2 | 0 | 0 | 232,647 | default |
| Rollback | 2 | 1 | 1 | 0 | 687,078 | default |
| Rollback | 2 | 1 | 0 | 1 | 1,528,162 | default |
| Two rollbacks of one replica | 1 | 1 | 1 | 0 | 41,913 | default |
| Replacement | 2 | 1 | 0 | 0 | 43,994 | default |
| Replacement, then a peer's rollback | 2 | 1 | 0 | 0 | 586,330 | default |
| Rollback | 2 | 2 | 0 | 1 | 13,643,880 | ignored |
| Rollback | 1 | 1 | 2 | 1 | 16,624,659 | ignored |
| Rollback | 1 | 2 | 2 | 0 | 1,514,315 | ignored |
| Rollback | 1 | 1 | 0 | 2 | 280,000 | ignored |
| Rollback | 4 | 1 | 0 | 0 | 1,714,973 | ignored |
| Rollback | 3 | 2 | 0 | 0 | 2,871,072 | ignored |
| Rollback | 2 | 2 | 1 | 0 | 7,467,768 | ignored |
| Rollbacks of two replicas | 2 | 2 | 0 | 0 | 584,662 | ignored |
| Replacement | 1 | 1 | 0 | 1 | 231,751 | ignored |
| Replacement | 2 | 1 | 1 | 0 | 1,689,583 | ignored |
| Replacement, then a peer's rollback | 2 | 2 | 0 | 0 | 5,378,090 | ignored |

The ignored rows were run in three batches. No row has all bounds at their maximum: each of a second
entry, a delayed message and a restart multiplies the states by 9 to 40.

Each weakening fails under bounds that the full gate passes. The gate's code stays the same, and the
model falsifies its input or skips the check beside it.

| Weakening | Steps | Shortest counterexample |
|---|---|---|
| No gate | 7 | A leader is rolled back and wins the same term again. |
| One peer | 8 | A wiped leader asks the peer that missed its election, and votes for it in the same term. |
| No term floor | 9 | A wiped leader wins the same term again. |
| No log floor | 11 | A wiped leader is elected by the peer that lacks the committed entry. |
| No nonce | 13 | A report from before the wipe hides a term in which the replica voted. |
| No fence | 8 | The old process and its replacement both win one term. |
| No incarnations in reports | 11 | A peer forgets the fence and elects the old process, and the replacement wins the same term. |

The model does not cover openraft itself, snapshots, reads, initialization, leadership transfer or
liveness beyond reachability. `startup.rs`, `server.rs` and `peers.rs` are mirrored, not executed.

**A limit.** A later round cannot tell unsynced entries that were lost from committed entries on a second
lost disk. If a second disk fails before the first replica has caught up, the floor is lowered and Raft
continues without those entries. That is outside the fault model, but the role is already `Follower`
while the replica catches up, so only `last_log_index` shows an operator when the next disk may be replaced.

## A crash is not a rollback

With one host dead, one crash of an aggregator replica stopped every chain until the operator replaced the host.

| Where to keep the evidence that a disk is current | Verdict |
|---|---|
| A file on the disk, or a clean-shutdown mark | It is rolled back with the disk |
| A file in `/run` or `/dev/shm` | It outlives the supervisor, so an unsupervised run in between would leave it stale |
| A message to the supervisor for each sync | A wake-up of one shared process for every entry of every replica |
| **A `memfd` that the supervisor holds and the replica writes** | One `pwrite` a sync, and it ends with the supervisor |

`watermark.rs` records the term, the last synced log id and the known incarnations before each sync's replies, once the replica has
caught up. `Gate::resume` opens the gate for a disk that is at least there, with that term as its floor. Any other start erases the
watermark.

**The first design was unsafe, and the model check found it** in 13 steps. A follower acknowledges an entry, loses its disk, and gets
the other follower's report before that one has the entry. The leader commits with both acknowledgements, without having synced the
entry itself, and crashes. It resumed, because its disk was at its last *synced* id. It then reported the shorter log, which opened the
follower's gate, and the two elected a leader without the entry. So the watermark also covers the last *committed* id, before that
is applied or announced. Covering every entry that was sent would be safe too, but would gate a busy leader whenever it crashes with a
write queued. With a dead peer a commit needs the leader's own sync, so this rule costs nothing where the feature matters.

| Disk faults, all supervised | Terms | Entries | Restarts | States |
|---|---|---|---|---|
| Rollback | 2 | 2 | 0 | 207,163 |
| Rollback | 2 | 1 | 1 | 1,039,749 |
| Two rollbacks of one replica, at any time | 2 | 2 | 0 | 434,951 |
| Replacement, then a peer's rollback | 2 | 1 | 0 | 600,422 |
| Rollback (ignored test, as are the following) | 2 | 2 | 1 | 7,922,499 |
| Rollback | 2 | 1 | 2 | 3,091,897 |
| Rollback | 3 | 2 | 0 | 2,672,578 |
| Rollback, with a delayed message | 2 | 1 | 0 | 595,188 |
| Rollbacks of two replicas | 2 | 2 | 0 | 528,399 |
| Replacement | 2 | 1 | 1 | 4,572,281 |

In every state of these, a replica that has caught up and synced its log also needs no peer after a crash.

| Weakening | Counterexample |
|---|---|
| No term | A wiped voter campaigns in the term in which it voted |
| No log id | A leader loses a committed entry, keeps its term, and is elected again |
| No committed id | The one above |
| No incarnations | A peer forgets the fence, and the old process and its replacement both win one term |
| Recorded after the reply | A voter is rolled back in between, and votes twice |
| Recorded before catching up | A wiped replica passes the gate, crashes, and so loses its log floor |
| Not erased at the gate | The replica acknowledges while it catches up, and a disk from before that then matches the old watermark |

A review by a model that did not write this found a gap between the model and the code. A resumed replica kept its old watermark, but
began to record only once Raft ran, so on a multi-threaded aggregator an acknowledgement could come first. It now records from its start.
The review also asked whether recovery syncs a tail that a crash left in the page cache. It does, and a test now shows that.

A snapshot of a virtual machine that includes its memory restores the supervisor too. It also restores the running replica,
which no gate can notice, so it was already outside the fault model.

## Cost

With one replica dead, another that restarts without a watermark waits for it or for its replacement, and the group has
no quorum meanwhile. The status says which replica is awaited.
