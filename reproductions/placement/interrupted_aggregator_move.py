"""OPS-7: `deploy apply` dies while it moves an aggregator replica, and one other aggregator host reboots.

That is one fault if the operator's machine is that host, or shares its power. The control leaves out the reboot.
"""

import time

from cluster import get_error_message, log_message, run_scenario, wait_until

HOSTS = ["a", "b", "c", "d"]
POOLS = "checker_count = 2\nrelayer_count = 2\ngateway_count = 4"
MOVED_NODE = "aggregator-replica-0"


def check_repeated_apply(cluster, is_control):
    cluster.start_network(HOSTS, top_level=POOLS)
    source, peer_host = cluster.find_host(MOVED_NODE), cluster.find_host("aggregator-replica-1")
    roles = {source: {"roles": ["checker", "relayer", "gateway", "chain"]}}
    cluster.write_topology(HOSTS, top_level=POOLS, host_keys=roles)
    command = cluster.start_command("apply.log", "deploy", "apply", "topology.toml")
    wait_until(lambda: MOVED_NODE not in cluster.list_installed_nodes(source), 60, "the old replica's removal", 0.005)
    command.kill()
    command.wait()
    log_message(f"killed `deploy apply` after host {source} had removed {MOVED_NODE}")
    if not is_control:
        cluster.stop_machine(peer_host)
        time.sleep(1)
        cluster.start_machine(peer_host)
        log_message(f"rebooted host {peer_host}; every host runs, with its disk")
    for _ in range(3):
        exit_code, result = cluster.run_command("deploy", "apply", "topology.toml", timeout_seconds=20)
        if exit_code == 0:
            break
    is_settled = cluster.send_transfer()
    if exit_code != 0:
        cluster.start_command("controller.log", "deploy", "controller")
        log_message(
            f"workaround: with `deploy controller`, a transfer settles: {cluster.send_transfer(timeout_seconds=30)}"
        )
    return (
        exit_code != 0 or not is_settled,
        "the repeated `deploy apply` to exit with 0, and a transfer to settle",
        f"exit code {exit_code} ({get_error_message(result)[:160]}), settled = {is_settled}",
    )


run_scenario(check_repeated_apply)
