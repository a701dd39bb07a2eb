# H2: leaders that only some nodes could reach

**Found by** independent testers, which were models. Each script failed before its fix, and passes on a debug build with it.

| Script | Cause | Fix | Slowest credit |
|---|---|---|---|
| `replication/chain_cut_from_aggregator_leader.py` | The leader reached other chains, so it led on | A follower forwards the calls. A handover was rejected, because a member could then move the leader by lying. | 2.3 s |
| `replication/sequencer_refuses_new_connections.py` | The leader probed only outbound | A gateway answers the probe by connecting back | 0.8 s |
| `delivery/no_common_relayer.py` | One relayer sufficed, but a pair needs a common one | A sequencer that misses half of them hands over to a peer that does not | 0.6 s |

H18's `delivery/silent_checker_external_chain.py` went along: a gateway asks a checker last that has no connection within 120 ms. One epoch still takes 5 s.

**Cost.** A gateway opens one TCP connection to each leader every 4 s. While half of the relayers are dead, each sequencer asks its peers that often. A forwarded call waits 50 ms.

**Tests.** Two in the simulation's `sick_leaders.rs`, which were not run without their fixes. `a_leader_that_refuses_new_connections_hands_over` fails without its fix. The silent checker has only its script.
