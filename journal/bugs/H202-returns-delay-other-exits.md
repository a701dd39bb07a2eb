# H202 to H205: returns delayed other exits, or stopped

**Found by** independent testers, which were models, with these scripts in `delivery/`.

| Id | Script | Symptom | Cause | Now |
|---|---|---|---|---|
| H202 | `lost_postponement_delays_transfers.py` | Beside one wallet's returns, a silent gateway or a failover delayed transfers by up to minutes | The report of postponed exits was sent once. Without it they were sent again, and the source was suspended. | At most 1 s |
| H203 | `held_exit_waits_for_returns.py`, `accepted_backlog_needs_return_grants.py` | An exit that the policy now accepted waited up to 74 s | It lay in a range that needed grants | 1 and 2 s |
| H204 | `gateway_cut_strands_returns.py` | An exit was neither returned nor credited, and `status` showed nothing | Offers had no fallback to a relayer, and postponed exits were never reported | Returned |
| H205 | `returns_stop_without_gateway.py` | Returns stopped without a gateway | Unacknowledged ranges blocked the next release | All returned |

**Fix and cost.** [Paced returns](../network/paced-returns.md).

**Tests.** `returns.rs` and `random_faults.rs` in `crates/relayer/tests/delivery`, and `a_refused_exit_is_undelivered_only_while_it_waits_for_an_automatic_return`.
H205's script now reads a metric, because a replica's port no longer answers without a gateway.
