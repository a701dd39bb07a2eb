"""OPS-9, OPS-4: a network grows from four hosts to two in each of three zones, and then a host dies.

The control is generated with all six hosts.
"""

import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log
from harness.waiting import wait_until

HOSTS = ["a1", "b1", "c1", "a2", "b2", "c2"]
ZONES = {host: {"zone": host[0]} for host in HOSTS}
AGGREGATOR_REPLICAS = [f"aggregator-replica-{index}" for index in range(3)]


def test_standby_in_wrong_zone(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create(hosts=HOSTS if IS_CONTROL else HOSTS[:4], host_keys=ZONES)
    network.command_timeout_seconds = 30
    network.write_topology(HOSTS, host_keys=ZONES)
    command = network.start_logged_command("apply.log", "deploy", "apply", "topology.toml")
    wait_until(lambda: "waiting for every host" in network.read_log("apply.log"), 30, "the new bundles")
    for host in set(HOSTS) - set(network.supervisors):
        network.copy_bundle(host)
        network.start_host(host)
    command.wait()
    network.run_checked("deploy", "apply", "topology.toml")

    controller = network.start_logged_command("controller.log", "deploy", "controller", "--dead-host-seconds", 5)
    dead_host = next(host for host in map(network.find_planned_host, AGGREGATOR_REPLICAS) if host[0] == "b")
    time.sleep(4)
    network.stop_host(dead_host)
    wait_until(lambda: not network.list_planned_nodes(dead_host), 60, "the rebuild")
    time.sleep(1)
    network.run_checked("deploy", "wait", timeout_seconds=40)
    controller.kill()
    hosts = [network.find_planned_host(node) for node in AGGREGATOR_REPLICAS]
    log(f"host {dead_host} died; the aggregator is now on {hosts}; zone a fails")
    network.stop_host("a1")
    network.stop_host("a2")
    is_settled = network.run_transfer()
    return len({host[0] for host in hosts}) >= 3, format_summary(
        "a rebuild on the other host of zone b", f"the aggregator on {hosts}; without zone a, settled = {is_settled}"
    )


run_test(test_standby_in_wrong_zone, Deployment)
