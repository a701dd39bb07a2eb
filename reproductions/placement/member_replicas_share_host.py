"""OPS-4, OPS-8: while a member's chain moves into the bundles, one replica moves to the host that another has yet to leave.

The member runs its replicas on hosts a, b and c. A new host and unequal cores make the plan move two of them in a row.
The control adds no host, so every replica stays.
"""

from cluster import Cluster, HarnessError, log_message, run_scenario, wait_until

HOSTS = ["a", "b", "c"]
POOL_SIZES = "checker_count = 3\nrelayer_count = 3\ngateway_count = 3\n"
PORTS = {"first_port": 20000, "first_public_port": 21000, "first_monitoring_port": 22000}


def check_member_move(cluster: Cluster, is_control: bool) -> tuple[bool, str, str]:
    cluster.start_network(HOSTS, host_keys=dict.fromkeys(HOSTS, PORTS))
    cluster.addresses |= {f"member-{host}": cluster.get_address(host) for host in HOSTS}
    chain = cluster.start_member([f"member-{host}" for host in HOSTS])
    hosts = HOSTS if is_control else [*HOSTS, "d"]
    core_counts = {} if is_control else {"a": 1, "b": 16, "c": 16, "d": 64}
    host_keys = {host: PORTS | ({"cores": core_counts[host]} if core_counts else {}) for host in hosts}
    cluster.write_topology(hosts, top_level=f'{POOL_SIZES}hosted_members = ["member"]', host_keys=host_keys)
    command = cluster.start_command("apply.log", "deploy", "apply", "topology.toml")
    if not is_control:
        wait_until(lambda: "waiting for every host" in cluster.read_log("apply.log"), 60, "the new bundle")
        cluster.copy_bundle("d")
        cluster.start_machine("d")
    replicas, shared_locations = [f"chain-{chain}-replica-{index}" for index in range(3)], set()

    def record_locations() -> bool:
        planned = {node: host for host in hosts for node in cluster.list_planned_nodes(host)}
        locations = tuple(planned.get(node, own_host) for node, own_host in zip(replicas, HOSTS, strict=True))
        if len(set(locations)) < len(replicas):
            shared_locations.add(locations)
        return command.poll() is not None

    wait_until(record_locations, 170, "the end of `deploy apply`")
    if command.returncode != 0:
        raise HarnessError(cluster.read_log("apply.log")[-900:])
    log_message(f"final hosts: {[cluster.find_host(node) for node in replicas]}")
    return bool(shared_locations), "three different hosts at all times", f"shared hosts {sorted(shared_locations)}"


run_scenario(check_member_move)
