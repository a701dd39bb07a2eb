"""OPS-9: after a `deploy apply` that timed out before any move, the controller rebuilds no dead host's replicas.

The topology exchanges host d for host e, whose machine is never started. In the control no `deploy apply` runs.
"""

from cluster import HarnessError, log_message, run_scenario, wait_until

HOSTS = ["a", "b", "c", "d"]
POOLS = "checker_count = 2\nrelayer_count = 2\ngateway_count = 2"


def check_rebuild(cluster, is_control):
    cluster.start_network(HOSTS, top_level=POOLS)
    if not is_control:
        cluster.write_topology(["a", "b", "c", "e"], top_level=POOLS)
        if cluster.run_command("deploy", "apply", "topology.toml", timeout_seconds=4)[0] != 4:
            raise HarnessError("expected `deploy apply` to time out while it waits for host e")
    log_message(f"deploy status exits with {cluster.run_command('deploy', 'status')[0]}")
    cluster.start_command("controller.log", "deploy", "controller", "--dead-host-seconds", 5)
    wait_until(lambda: "serving the bundles" in cluster.read_log("controller.log"), 20, "the controller")
    cluster.stop_machine("a")

    def list_remaining_replicas():
        return [node for node in cluster.list_planned_nodes("a") if "replica" in node]

    wait_until(lambda: not list_remaining_replicas(), 25)
    log_message(cluster.read_log("controller.log"))
    remaining_replicas = list_remaining_replicas()
    return (
        bool(remaining_replicas),
        "every replica of the dead host to be rebuilt within 25 s",
        f"{remaining_replicas} still on it",
    )


run_scenario(check_rebuild)
