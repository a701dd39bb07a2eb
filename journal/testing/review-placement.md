# Review of placement

A model that did not write the code read `deploy apply`, the controller, the replanner, the supervisor, the leader preference, the gate's
model and the simulation of placement. It looked for lost data, two empty replicas in one group, leaked secrets and steered moves.

## Fixed

Each of the first three has a simulation test that failed without its fix.

| Fault | Fix | Test |
|---|---|---|
| A replica that is down or behind moves without a copy. Its peers were checked only before the batch's other copies. If one failed during those, the move fenced a replica that had returned, and left one full replica and no majority. | `62b9afc4` checks every moving replica's peers after the copies | `a_replica_that_was_down_keeps_its_data_if_a_peer_fails_while_others_are_copied` |
| A host that reported CPU time for another host's sequencer made the controller move it | `348873b3` ignores such entries | `a_host_cannot_move_the_sequencer_of_another_by_a_false_report` |
| After a checker's removal, the aggregator refuses the epochs in flight that it has attested. Waiting reads got `CHAIN_STOPPED` until the sequencer had fetched the registry. | `1b630ebf` fetches it before reporting a refusal | `the_removal_of_a_checker_reports_no_chain_as_stopped` |
| `buttonwood_disk_size_bytes` included reserved blocks, so the disk alerts fired early | `1ed8cd06` uses the disk guard's `measure_space` | Only that function's unit test |
| `host run --data-directory BUNDLE/nodes` put the data into the directory that a move removes at once | It is refused | `a_data_directory_that_a_move_would_remove_is_refused`, written with the fix |
| A new gateway started as a copy of another's directory, with its TLS private key | The key is left out | `a_new_gateway_does_not_get_the_tls_key_of_another`, written with the fix |

The third is the likely cause of the three `CHAIN_STOPPED` answers in [run 3](../product/placement.md#run-3), which removed checkers. That run recorded
neither their times nor their messages.

### Fixed later

The first three were reproduced in the simulation before their fixes.

| Fault | Fix | Test |
|---|---|---|
| A rebuild took effect however late the hosts fetched it, even if the dead host had returned and a peer had failed | The release of a replacement is in the controller's memory, and is renewed in each round for 5 s. The old process runs until the new host has installed it. | `a_decided_rebuild_waits_if_the_dead_host_returns_and_a_peer_fails` |
| One supervisor with an unknown layout version stopped the controller, and the `deploy apply` that would remove its host | One such host counts as cut off, which was already safe. Two stop the controller. | `one_host_with_an_unknown_layout_version_stops_neither_rebuilds_nor_its_own_repair`, `a_host_with_an_unknown_layout_version_can_be_removed` |
| An abandoned move left a valid credential, and the copied data, on its target | The next plan moves the replica within its host, and the target deletes the copy | `the_credentials_of_abandoned_moves_are_replaced` |
| A hosted member's chain at height 0 whose replicas were all unreachable was initialized on empty disks | `member init` leaves a marker. With it, or once the replicas are in bundles, two of them must report an empty log. | `an_initialized_chain_without_a_certificate_is_not_started_on_empty_disks`, written with the fix |

The second check of a rebuild asks only that both peers answer and have data. Requiring that they have caught up would deadlock: a peer
that restarts after the decision waits at its gate for the very replacement that is withheld.

## Open

These come from reading. None was reproduced.

- A host can still misreport its own load. That moves its own sequencers, attracts others, or raises the average so that nothing moves.
  A member has no credential for reports, but its real load counts.
- Sixteen replacements that cannot catch up block every other rebuild.
- A move's target gets the replica's signing key with its directory, also if the move is abandoned. A member's replica keeps its credential if
  its move into the bundles is abandoned.
- A hosted member's directory is trusted: symbolic links are followed, and its `node.toml` is kept.
- While a member's running chain moves in, two of its replicas can briefly share a host, because a target is compared only with the bundles.
- A copy of a member's directory from before `member init` has no marker. Its chain counts as never started if it is at height 0 and unreachable.

An object store credential stays in its replica's directory, and reaches only the hosts that run or copy that replica.

## Can the checks fail?

Each placement bound of the model has a weakening whose test requires a counterexample, and requires that a commit after the last fault is
reachable. The model assumes that rebuilds are sequential; it does not contain the controller's decisions.

The simulation's check of a deletion required only that a later incarnation had started. It now also requires that this one has led, or
has followed a leader after its gate. 120 seeds with changes of placement passed it.

## Duplicates

Of 27 pairs of similar code added since `cd4a320`, four are the same logic. Each is now one function.

| Logic | Places |
|---|---|
| The fold over a multiproof | `compute_root_from_proof` and `split_multiproof` in `merkle/src/log/proof.rs` |
| Accepting a loss | The simulation's tests `object_store.rs` and `restores.rs` |
| Emptying one disk and restarting a group | The simulation's tests `object_store.rs` and `compaction.rs` |
| Timing the failover from a paused leader | Two tests in `replication/tests/group/leadership.rs` |
