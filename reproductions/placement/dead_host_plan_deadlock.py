"""OPS-7: one topology removes a dead host and adds two new ones.

In the control the removed host still runs.
"""

from cluster import get_error_message, log_message, run_scenario, wait_until

OLD_HOSTS = ["a", "b", "c", "d", "e", "f", "g"]
NEW_HOSTS = ["x", "y"]
REMOVED_HOST = "c"
ZONES = {host: {"zone": f"z{index % 3}"} for index, host in enumerate(OLD_HOSTS)} | {"x": {"zone": "z2"}}


def check_removal(cluster, is_control):
    cluster.chain_count = 4
    cluster.start_network(OLD_HOSTS, host_keys=ZONES)
    if not is_control:
        cluster.stop_machine(REMOVED_HOST)
    cluster.write_topology([host for host in OLD_HOSTS if host != REMOVED_HOST] + NEW_HOSTS, host_keys=ZONES)
    command = cluster.start_command("apply.log", "deploy", "apply", "topology.toml", "--timeout-seconds", 20)
    wait_until(lambda: "waiting for every host" in cluster.read_log("apply.log"), 30, "the new bundles")
    for host in NEW_HOSTS:
        cluster.copy_bundle(host)
        cluster.start_machine(host)
    log_message(f"the first `deploy apply` exited with {command.wait()}")
    for _ in range(3):
        log_message(
            f"planned moves: {cluster.require_success('deploy', 'apply', 'topology.toml', '--dry-run')['moves']}"
        )
        exit_code, result = cluster.run_command("deploy", "apply", "topology.toml", timeout_seconds=15)
        if exit_code == 0:
            break
    return (
        exit_code != 0,
        "`deploy apply` to rebuild the removed host's replicas and exit with 0",
        f"exit code {exit_code} ({get_error_message(result)[:65]}), "
        f"with {cluster.list_planned_nodes(REMOVED_HOST)} left on that host",
    )


run_scenario(check_removal)
