"""OPS-7: `deploy apply` dies while it moves an aggregator replica, and one other aggregator host reboots.

That is one fault if the operator's machine is that host, or shares its power. The control leaves out the reboot.
"""

import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log
from harness.waiting import wait_until
from harness.workspace import describe_error

HOSTS = ["a", "b", "c", "d"]
POOLS = "checker_count = 2\nrelayer_count = 2\ngateway_count = 4"
MOVED_NODE = "aggregator-replica-0"


def test_interrupted_aggregator_move(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create(hosts=HOSTS, top_level=POOLS)
    network.command_timeout_seconds = 30
    source, peer_host = network.find_planned_host(MOVED_NODE), network.find_planned_host("aggregator-replica-1")
    roles = {source: {"roles": ["checker", "relayer", "gateway", "chain"]}}
    network.write_topology(HOSTS, top_level=POOLS, host_keys=roles)
    command = network.start_logged_command("apply.log", "deploy", "apply", "topology.toml")
    wait_until(lambda: MOVED_NODE not in network.list_installed_nodes(source), 60, "the old replica's removal", 0.005)
    command.kill()
    command.wait()
    log(f"killed `deploy apply` after host {source} had removed {MOVED_NODE}")
    if not IS_CONTROL:
        network.stop_host(peer_host)
        time.sleep(1)
        network.start_host(peer_host)
        log(f"rebooted host {peer_host}; every host runs, with its disk")
    for _ in range(3):
        exit_code, result = network.run_command("deploy", "apply", "topology.toml", timeout_seconds=20)
        if exit_code == 0:
            break
    is_settled = network.run_transfer()
    if exit_code != 0:
        network.start_logged_command("controller.log", "deploy", "controller")
        log(f"workaround: with `deploy controller`, a transfer settles: {network.run_transfer(timeout_seconds=30)}")
    return (exit_code == 0 and is_settled), format_summary(
        "the repeated `deploy apply` to exit with 0, and a transfer to settle",
        f"exit code {exit_code} ({describe_error(result)[:160]}), settled = {is_settled}",
    )


run_test(test_interrupted_aggregator_move, Deployment)
