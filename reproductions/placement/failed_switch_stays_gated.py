"""OPS-4, REP-10: one host dies just as `deploy apply` stops a replica of the same groups for a move.

The command gives up the switch and starts the old replicas again, under the same supervisor and with intact disks.
With --control the host dies during the copy, before any replica is stopped.
"""

from cluster import log_message, run_scenario, wait_until

HUB_ROLES = {host: {"roles": ["aggregator", "checker", "relayer", "gateway"]} for host in ["h0", "h1", "h2"]}
HOSTS = [*HUB_ROLES, "a", "b", "c", "d"]


def build_roles(drained_host):
    return HUB_ROLES | {host: {"roles": [] if host == drained_host else ["chain"]} for host in "abcd"}


def check_failed_switch(cluster, is_control):
    cluster.start_network(HOSTS, host_keys=build_roles("d"))
    cluster.write_topology(HOSTS, host_keys=build_roles("a"))
    command = cluster.start_command("apply.log", "deploy", "apply", "topology.toml", "--timeout-seconds", 8)
    if is_control:
        wait_until(lambda: any(cluster.deployment.glob("hosts/*/incoming")), 40, "the copy", 0.001)
    else:
        wait_until(lambda: len(cluster.list_installed_nodes("a")) < 2, 40, "the stop on host a", 0.001)
    cluster.stop_machine("b")
    log_message(f"`deploy apply` exited with {command.wait()}: {cluster.read_log('apply.log')[-300:]}")
    log_message(f"host a runs {cluster.list_process_ids('a')}, and host d {cluster.list_process_ids('d')}")
    is_settled = cluster.send_transfer(timeout_seconds=35)
    status = cluster.run_command("status", "--chain", 0, "--deployment", "deployment")[1]
    replicas = status["chains"][0]["replicas"]
    log_message(replicas)
    return (
        not is_settled,
        "a transfer to settle with one dead host",
        f"settled = {is_settled}, with the roles {[replica.get('role') for replica in replicas]}",
    )


run_scenario(check_failed_switch)
