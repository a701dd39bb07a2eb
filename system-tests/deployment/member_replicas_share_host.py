"""OPS-4, OPS-8: while a member's chain moves into the bundles, one replica moves to the host that another has yet to leave.

The member runs its replicas on hosts a, b and c. A new host and unequal cores make the plan move two of them in a row.
The control adds no host, so every replica stays.
"""

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary, log
from harness.waiting import wait_until

HOSTS = ["a", "b", "c"]
POOL_SIZES = "checker_count = 3\nrelayer_count = 3\ngateway_count = 3\n"
PORTS = {"first_port": 20000, "first_public_port": 21000, "first_monitoring_port": 22000}


def test_member_replicas_share_host(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create(hosts=HOSTS, host_keys=dict.fromkeys(HOSTS, PORTS))
    network.command_timeout_seconds = 30
    network.addresses |= {f"member-{host}": network.get_address(host) for host in HOSTS}
    chain = network.admit_member(machines=[f"member-{host}" for host in HOSTS])[0]
    hosts = HOSTS if IS_CONTROL else [*HOSTS, "d"]
    core_counts = {} if IS_CONTROL else {"a": 1, "b": 16, "c": 16, "d": 64}
    host_keys = {host: PORTS | ({"cores": core_counts[host]} if core_counts else {}) for host in hosts}
    network.write_topology(hosts, top_level=f'{POOL_SIZES}hosted_members = ["member"]', host_keys=host_keys)
    command = network.start_logged_command("apply.log", "deploy", "apply", "topology.toml")
    if not IS_CONTROL:
        wait_until(lambda: "waiting for every host" in network.read_log("apply.log"), 60, "the new bundle")
        network.copy_bundle("d")
        network.start_host("d")
    replicas, shared_locations = [f"chain-{chain}-replica-{index}" for index in range(3)], set()

    def record_locations() -> bool:
        planned = {node: host for host in hosts for node in network.list_planned_nodes(host)}
        locations = tuple(planned.get(node, own_host) for node, own_host in zip(replicas, HOSTS, strict=True))
        if len(set(locations)) < len(replicas):
            shared_locations.add(locations)
        return command.poll() is not None

    wait_until(record_locations, 170, "the end of `deploy apply`")
    if command.returncode != 0:
        raise HarnessError(network.read_log("apply.log")[-900:])
    log(f"final hosts: {[network.find_planned_host(node) for node in replicas]}")
    return not shared_locations, format_summary(
        "three different hosts at all times", f"shared hosts {sorted(shared_locations)}"
    )


run_test(test_member_replicas_share_host, Deployment)
