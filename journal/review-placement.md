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

The third is the likely cause of the three `CHAIN_STOPPED` answers in [run 3](placement.md#run-3), which removed checkers. That run recorded
neither their times nor their messages.

## Open

These come from reading. None was reproduced.

- **A rebuild is not checked again once decided.** If the controller is paused, killed or cut off before the hosts fetch it, it takes effect
  later, even if the dead host has returned and a peer has failed. The group then stops until that peer returns. The old data is kept.
- A supervisor that reports an unknown layout version stops the controller and `deploy apply`, including the run that would remove its host.
  Settlement goes on. Stop or cut off that host first.
- A host can still misreport its own load. That moves its own sequencers, attracts others, or raises the average so that nothing moves.
  A member has no credential for reports, but its real load counts.
- Sixteen replacements that cannot catch up block every other rebuild.
- A move's target gets the running replica's credential for the copy. If the move is abandoned, that credential stays valid.
- A hosted member's directory is trusted: symbolic links are followed, and its `node.toml` is kept.
- While a member's running chain moves in, two of its replicas can briefly share a host, because a target is compared only with the bundles.
- A hosted member's chain at height 0 whose replicas are all unreachable counts as never started, and is initialized on empty disks.

An object store credential stays in its replica's directory, and reaches only the hosts that run or copy that replica.

## Can the checks fail?

Each placement bound of the model has a weakening whose test requires a counterexample, and requires that a commit after the last fault is
reachable. The model assumes that rebuilds are sequential; it does not contain the controller's decisions.

The simulation's check of a deletion is weaker than the rule. It requires that a later incarnation has started, not that it has caught up,
and every host returns with its disk. So it would probably miss a deletion that comes too early.

## Duplicates

Of 27 pairs of similar code added since `cd4a320`, four are the same logic. They were left as they are.

| Logic | Places |
|---|---|
| The fold over a multiproof | `compute_root_from_proof` and `split_multiproof` in `merkle/src/log/proof.rs` |
| Accepting a loss | The simulation's tests `object_store.rs` and `restores.rs` |
| Emptying one disk and restarting a group | The simulation's tests `object_store.rs` and `compaction.rs` |
| Timing the failover from a paused leader | Two tests in `replication/tests/group/leadership.rs` |
