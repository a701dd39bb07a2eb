"""OPS-4, OPS-5: one host dies while `deploy apply` switches an aggregator replica, and is replaced.

In the control the host dies after the command has ended.
"""

from cluster import log_message, run_scenario, wait_until

HOSTS = ["a", "b", "c", "d"]
POOLS = "checker_count = 4\nrelayer_count = 4\ngateway_count = 4"
MOVED_NODE = "aggregator-replica-0"


def check_dead_host_during_move(cluster, is_control):
    cluster.start_network(HOSTS, top_level=POOLS)
    source, dead_host = cluster.find_host(MOVED_NODE), cluster.find_host("aggregator-replica-1")
    cluster.write_topology(
        HOSTS, top_level=POOLS, host_keys={source: {"roles": ["checker", "relayer", "gateway", "chain"]}}
    )
    command = cluster.start_command("apply.log", "deploy", "apply", "topology.toml", "--timeout-seconds", 8)
    wait_until(
        lambda: not (cluster.deployment / "hosts" / source / "nodes" / MOVED_NODE).exists(), 40, "the switch", 0.001
    )
    if is_control:
        command.wait()
    cluster.stop_machine(dead_host)
    log_message(f"host {dead_host} died; `deploy apply` exited with {command.wait()}")
    address = cluster.get_address("new")
    cluster.require_success(
        "deploy", "replace-host", dead_host, "--name", "new", "--address", address, "--listen-address", address
    )
    cluster.copy_bundle("new")
    cluster.start_machine("new")
    cluster.run_command("deploy", "wait", timeout_seconds=30)
    is_settled = cluster.send_transfer()
    problems = cluster.run_command("status", "--deployment", "deployment", timeout_seconds=10)[1].get("problems")
    return not is_settled, "a transfer to settle after the replacement", f"settled = {is_settled}, problems {problems}"


run_scenario(check_dead_host_during_move)
