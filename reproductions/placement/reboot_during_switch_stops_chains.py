"""OPS-4, OPS-7, BRF-2: a host restarts for 1 s as `deploy apply` stops a replica, and the groups stop until the command's timeout.

The restarted peer's gate waits for the stopped replica, and the command waits for that gate. No disk is lost.
With --control no host restarts.
"""

import time

from cluster import log_message, run_scenario, wait_until

HUB_ROLES = {host: {"roles": ["aggregator", "checker", "relayer", "gateway"]} for host in ["h0", "h1", "h2"]}
HOSTS = [*HUB_ROLES, "a", "b", "c", "d"]


def build_roles(drained_host):
    return HUB_ROLES | {host: {"roles": [] if host == drained_host else ["chain"]} for host in "abcd"}


def check_restart(cluster, is_control):
    cluster.start_network(HOSTS, host_keys=build_roles("d"))
    cluster.write_topology(HOSTS, host_keys=build_roles("a"))
    command = cluster.start_command("apply.log", "deploy", "apply", "topology.toml", "--timeout-seconds", 600)
    wait_until(lambda: len(cluster.list_installed_nodes("a")) < 2, 40, "the stop on host a", 0.001)
    if not is_control:
        cluster.stop_machine("b")
        time.sleep(1)
        cluster.start_machine("b")
        log_message("host b runs again")
    is_settled = cluster.send_transfer(timeout_seconds=40)
    status = cluster.run_command("status", "--chain", 0, "--deployment", "deployment")[1]
    roles = [replica["role"][:46] for replica in status["chains"][0]["replicas"]]
    return (
        not is_settled,
        "a transfer to settle within 40 s while every host runs",
        f"settled = {is_settled}, the roles {roles}, and the exit code {command.poll()} of `deploy apply`",
    )


run_scenario(check_restart)
