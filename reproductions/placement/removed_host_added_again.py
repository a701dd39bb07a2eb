"""OPS-7, OPS-8: a dead host is removed, repaired and added again, with the documented `rsync -a` of its new bundle.

In the control the machine's old bundle is deleted first.
"""

import shutil

from cluster import HarnessError, get_error_message, run_scenario, wait_until

HOSTS = ["a", "b", "c", "d"]
POOLS = "checker_count = 2\nrelayer_count = 2\ngateway_count = 2"


def check_added_host(cluster, is_control):
    cluster.chain_count = 4
    cluster.start_network(HOSTS, top_level=POOLS)
    cluster.stop_machine("a")
    cluster.write_topology(HOSTS[1:], top_level=POOLS)
    cluster.require_success("deploy", "apply", "topology.toml")

    cluster.write_topology(HOSTS, top_level=POOLS)
    command = cluster.start_command("apply.log", "deploy", "apply", "topology.toml", "--timeout-seconds", 20)
    wait_until(lambda: "waiting for every host" in cluster.read_log("apply.log"), 30, "the bundle of host a")
    if is_control:
        shutil.rmtree(cluster.get_machine_directory("a") / "bundle")
    cluster.copy_bundle("a")
    cluster.start_machine("a")
    if command.wait() != 0:
        raise HarnessError(f"`deploy apply` failed: {cluster.read_log('apply.log')}")
    exit_code, status = cluster.run_command(
        "host", "status", "--data-directory", cluster.get_machine_directory("a") / "data"
    )
    extra_nodes = set(cluster.list_installed_nodes("a")) - set(cluster.list_planned_nodes("a"))
    return (
        exit_code != 0,
        "`host status` to exit with 0 after `deploy apply`",
        f"exit code {exit_code} ({get_error_message(status)}), and {len(extra_nodes)} nodes that are not in the host's layout",
    )


run_scenario(check_added_host)
