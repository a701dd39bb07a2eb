"""OPS-11 (a variant of L4): after an upgrade and a copy of the current bundles, a stale controller stops running nodes.

Release 0.2.0 moves the gateways, relayers and checkers away and back. The hosts are
upgraded and get the current bundles, and a controller starts on a copy from between the two moves. The control copies no bundle.
"""

import shutil
import signal
import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary
from harness.workspace import get_released_binary

HOSTS = list("abcdefg")
POOLS = "checker_count = 2\nrelayer_count = 2\ngateway_count = 2"


def build_roles(pool_hosts):
    roles = {host: {"roles": ["checker", "relayer", "gateway"] if host in pool_hosts else []} for host in "defg"}
    return roles | {host: {"roles": ["aggregator", "chain"]} for host in "abc"}


def test_stale_controller_after_upgrade(network: Deployment) -> Verdict:
    network.has_controller = True
    current_binary = network.binary
    network.binary = get_released_binary("0.2.0")
    network.create(hosts=HOSTS, top_level=POOLS, host_keys=build_roles("de"))
    network.command_timeout_seconds = 30
    for pool_hosts in ("fg", "de"):
        network.write_topology(HOSTS, top_level=POOLS, host_keys=build_roles(pool_hosts))
        network.run_checked("deploy", "apply", "topology.toml")
        if pool_hosts == "fg":
            shutil.copytree(network.deployment, network.directory / "stale")
    network.binary = current_binary
    for host in HOSTS:
        network.stop_host(host, signal.SIGTERM)
        if not IS_CONTROL:
            network.copy_bundle(host)
        network.start_host(host)
    network.run_checked("deploy", "wait")
    nodes = {node for host in "de" for node in network.list_process_ids(host)}
    network.start_logged_command("controller.log", "deploy", "controller", "--deployment", "stale")
    time.sleep(8)
    stopped_nodes = sorted(nodes - {node for host in "de" for node in network.list_process_ids(host)})
    is_settled = network.run_transfer(timeout_seconds=10)
    return (not stopped_nodes and is_settled), format_summary(
        "the stale controller to stop no node", f"the stopped nodes {stopped_nodes}, and settled = {is_settled}"
    )


run_test(test_stale_controller_after_upgrade, Deployment)
