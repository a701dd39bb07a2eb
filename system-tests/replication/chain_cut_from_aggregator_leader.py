"""REP-5, BRF-2: chain 0's replicas cannot reach the aggregator's leader, but reach both of its followers."""

from harness.deployment import Deployment
from harness.firewall import add_rules, build_link_rules
from harness.partitions import observe_cut, start_separate_nodes
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def test_chain_cut_from_aggregator_leader(network: Deployment) -> Verdict:
    start_separate_nodes(network)
    leader, replicas = network.wait_for_leader("aggregator")[0], network.list_nodes("chain-0-")
    log("leader before the cut:", leader)
    if not IS_CONTROL:
        add_rules(rule for replica in replicas for rule in build_link_rules(leader, replica))
    return observe_cut(network, "aggregator", [(0, 1), (1, 2)])


run_test(test_chain_cut_from_aggregator_leader, Deployment)
