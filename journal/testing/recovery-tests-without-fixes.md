# The recovery tests without their fixes

Several fixes of recovery landed with tests that nobody had seen fail. Each fix was therefore disabled in one condition, and its tests were run.

| Disabled | Tests that failed |
|---|---|
| The confirmation of a header's claims (51a2a5d) | `an_attested_header_with_claims_is_certified_only_by_a_process_that_has_confirmed_them` |
| The aggregator's need of checkers (51a2a5d) | `an_aggregator_leader_that_alone_cannot_reach_the_checkers_hands_over` |
| Half of the gateways for a lease (d7dc9c3) | `a_chain_that_is_cut_off_together_with_a_gateway_serves_no_lost_receipt` |
| No legacy quorum, and no legacy log joins (94f9de5) | For each, `no_legacy_log_joins_or_outvotes_a_group_that_has_run_since_its_upgrade` |
| The void certificate (e481d88), together with the later record of a loss | `an_unreached_chain_discards_lost_epochs_that_all_have_the_version_of_the_loss` |
| The check of the cut in `host restore` (e481d88) | `verification_refuses_a_deployment_with_a_forked_registry_or_without_the_cuts_key` |
| The returned disk (38e00f3), and the ping of running peers (5f14b30) | For each, `a_returned_disk_and_a_lagging_survivor_undo_an_unaccepted_recovery` |
| The order of siblings (38e00f3) | `two_disks_from_between_two_recoveries_with_one_backup_stop` |
| The earlier losses (636a3ca) | `a_chain_that_misses_two_recoveries_keeps_only_the_operations_from_before_the_first_cut` |
| The exception for two returned disks (5f14b30) | None. `two_returned_disks_run_beside_a_survivor` was added, and fails without it. |
| A sequencer's poll for a halt (636a3ca) | None of the simulation's `lost_history`, `restores` and `abandonment`. It still has no Rust test. |
