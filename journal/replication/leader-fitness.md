# A leader that cannot do its job

## Problem

Raft replaces a leader only when its followers stop hearing it. A leader with a stalled disk, or one that alone could not reach the
aggregator, the checkers, the relayers or its callers, kept its term while nothing settled. Each case is a test in
`crates/simulation/tests/simulation/sick_leaders.rs`, and each failed before this change.

## Options

| Option | Verdict |
|---|---|
| Resign after a time without progress | When the aggregator is down, 300 chains rotate their leaders for as long as that lasts |
| Every replica probes everything all the time | 900 idle processes would keep connections to four pools |
| **The leader tests itself on a symptom, then asks its peers to run the same test** | A healthy follower does nothing |

The leader repeats its test after a peer has passed. Without that, the end of a shared outage looks like a failure of the leader
alone: its test ran just before the end, and the peer's just after. That costs one more second.

Missing needs are ordered by importance, and a successor's list must be strictly less. So two replicas with different failures do not
alternate.

The disk is judged by the running sync, not by the last one, because a paused process measures a long sync too. The peer's side uses
the longer of both, so that a stall of a shared disk which has just ended there moves nothing.

On a devnet whose two leaders had their data on a loop-mounted ext4 image, `fsfreeze` made both hand over after 401 ms. Their `/readyz`
named the disk, and `status --check` stayed healthy.

## The slow follower

openraft purges no entry that a replication stream may still send. A follower that answered within the timeout but more slowly than
the leader wrote kept the whole log: after 100 entries the test's leader had purged none. The stream is now ended once the follower
is 16 times `retained_log_bytes` behind, and it gets a snapshot.

## Limits

Two limits became [H2](../bugs/H2-leaders-that-only-some-nodes-reach.md).
