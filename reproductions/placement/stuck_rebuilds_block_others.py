"""OPS-9: sixteen replacements that cannot start keep the controller from rebuilding any other node.

Host a dies. On the only standby host, a file is in the way of the data of the first 16 of its 18 replicas. With
--control nothing is in the way.
"""

from cluster import Cluster, run_scenario, wait_until

HUB_ROLES = {host: {"roles": ["aggregator", "checker", "relayer", "gateway"]} for host in ["h0", "h1", "h2"]}
STUCK_COUNT = 16


def check_stuck_rebuilds(cluster: Cluster, is_control: bool) -> tuple[bool, str, str]:
    cluster.chain_count = 24
    roles = HUB_ROLES | {host: {"roles": ["chain"]} for host in "abcd"}
    cluster.start_network(list(roles), host_keys=roles)
    nodes = sorted(cluster.list_planned_nodes("a"), key=lambda node: int(node.split("-")[1]))
    for host in [] if is_control else "bcd":
        for node in nodes[:STUCK_COUNT]:
            (cluster.get_machine_directory(host) / "data" / node).touch()
    cluster.start_command("controller.log", "deploy", "controller", "--dead-host-seconds", 10)
    wait_until(lambda: "serving" in cluster.read_log("controller.log"), 30, "the controller")
    cluster.stop_machine("a")
    expected_lines = [f"{node} has caught up" for node in nodes[STUCK_COUNT:]]

    def count_rebuilt() -> int:
        return sum(line in cluster.read_log("controller.log") for line in expected_lines)

    wait_until(lambda: count_rebuilt() == len(expected_lines), 150, None, 1)
    return count_rebuilt() == 0, f"the other {len(expected_lines)} replicas to be rebuilt", str(count_rebuilt())


run_scenario(check_stuck_rebuilds)
