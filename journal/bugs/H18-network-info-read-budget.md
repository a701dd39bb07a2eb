# H18: GetNetworkInfo uses a replica's read budget

**Found by** an independent tester, a model, with `isolation/network_info_read_budget.py`.

With 300 chains a status costs 154 of a replica's 1,000 read units a second, and its port fetched ten a second. It now spaces them by 1 ms for each chain.

**Cost.** Above about 500 chains, concurrent calls to a replica can lack the checkpoint. **Test.** `wire::a_replicas_port_spaces_its_status_fetches_by_the_chain_count`.
