"""OPS-11 (a variant of L4): after an upgrade and a copy of the current bundles, a stale controller stops running nodes.

The earlier release in BUTTONWOOD_PREVIOUS_BINARY_DIRECTORY moves the gateways, relayers and checkers away and back. The hosts are
upgraded and get the current bundles, and a controller starts on a copy from between the two moves. The control copies no bundle.
"""

import os
import shutil
import signal
import time
from pathlib import Path

import cluster as harness

HOSTS = list("abcdefg")
POOLS = "checker_count = 2\nrelayer_count = 2\ngateway_count = 2"


def build_roles(pool_hosts):
    roles = {host: {"roles": ["checker", "relayer", "gateway"] if host in pool_hosts else []} for host in "defg"}
    return roles | {host: {"roles": ["aggregator", "chain"]} for host in "abc"}


def check_stale_controller(cluster, is_control):
    current_binary = harness.BINARY
    harness.BINARY = str(Path(os.environ["BUTTONWOOD_PREVIOUS_BINARY_DIRECTORY"]) / "buttonwood")
    cluster.start_network(HOSTS, top_level=POOLS, host_keys=build_roles("de"))
    for pool_hosts in ("fg", "de"):
        cluster.write_topology(HOSTS, top_level=POOLS, host_keys=build_roles(pool_hosts))
        cluster.require_success("deploy", "apply", "topology.toml")
        if pool_hosts == "fg":
            shutil.copytree(cluster.deployment, cluster.directory / "stale")
    harness.BINARY = current_binary
    for host in HOSTS:
        cluster.stop_machine(host, signal.SIGTERM)
        if not is_control:
            cluster.copy_bundle(host)
        cluster.start_machine(host)
    cluster.require_success("deploy", "wait")
    nodes = {node for host in "de" for node in cluster.list_process_ids(host)}
    cluster.start_command("controller.log", "deploy", "controller", "--deployment", "stale")
    time.sleep(8)
    stopped_nodes = sorted(nodes - {node for host in "de" for node in cluster.list_process_ids(host)})
    is_settled = cluster.send_transfer(timeout_seconds=10)
    return (
        bool(stopped_nodes) or not is_settled,
        "the stale controller to stop no node",
        f"the stopped nodes {stopped_nodes}, and settled = {is_settled}",
    )


harness.run_scenario(check_stale_controller)
