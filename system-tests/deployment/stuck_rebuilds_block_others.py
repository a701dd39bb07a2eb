"""OPS-9: sixteen replacements that cannot start keep the controller from rebuilding any other node.

Host a dies. On the only standby host, a file is in the way of the data of the first 16 of its 18 replicas. With
--control nothing is in the way.
"""

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary
from harness.waiting import poll_until, wait_until

HUB_ROLES = {host: {"roles": ["aggregator", "checker", "relayer", "gateway"]} for host in ["h0", "h1", "h2"]}
STUCK_COUNT = 16


def test_stuck_rebuilds_block_others(network: Deployment) -> Verdict:
    network.has_controller = True
    network.chain_count = 24
    roles = HUB_ROLES | {host: {"roles": ["chain"]} for host in "abcd"}
    network.create(hosts=list(roles), host_keys=roles)
    network.command_timeout_seconds = 30
    nodes = sorted(network.list_planned_nodes("a"), key=lambda node: int(node.split("-")[1]))
    for host in [] if IS_CONTROL else "bcd":
        for node in nodes[:STUCK_COUNT]:
            (network.get_host_path(host, "data") / node).touch()
    network.start_logged_command("controller.log", "deploy", "controller", "--dead-host-seconds", 10)
    wait_until(lambda: "serving" in network.read_log("controller.log"), 30, "the controller")
    network.stop_host("a")
    expected_lines = [f"{node} has caught up" for node in nodes[STUCK_COUNT:]]

    def count_rebuilt() -> int:
        return sum(line in network.read_log("controller.log") for line in expected_lines)

    poll_until(lambda: count_rebuilt() == len(expected_lines), 150, 1)
    return count_rebuilt() != 0, format_summary(
        f"the other {len(expected_lines)} replicas to be rebuilt", str(count_rebuilt())
    )


run_test(test_stuck_rebuilds_block_others, Deployment)
