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
`an_old_disk_that_passed_the_gate_does_not_vote_for_a_log_below_the_floor` fails. The gate itself
has unit tests but no model check yet.

## Cost

With one replica dead, another that restarts waits for it or for its replacement, and the group has
no quorum meanwhile. The status says which replica is awaited.
