"""OPS-11: the operator copies the current bundles to the hosts again, and then a stale controller starts.

The control leaves out that copy.
"""

import shutil
import time

from cluster import log_message, run_scenario

HOSTS = ["a", "b", "c", "d", "e", "f"]
POOLS = "checker_count = 2\nrelayer_count = 2\ngateway_count = 2"
HUB_ROLES = {"roles": ["aggregator", "checker", "relayer", "gateway"]}
CHAINS_ON_FIRST_HOSTS = dict.fromkeys(HOSTS[3:], HUB_ROLES)
CHAINS_ON_LAST_HOSTS = dict.fromkeys(HOSTS[:3], HUB_ROLES)


def list_chain_data(cluster):
    paths = cluster.directory.glob("machines/*/data/chain-*/data")
    return sorted(f"{path.parents[2].name}:{path.parent.name}" for path in paths)


def check_stale_controller(cluster, is_control):
    cluster.start_network(HOSTS, top_level=POOLS, host_keys=CHAINS_ON_FIRST_HOSTS)
    cluster.write_topology(HOSTS, top_level=POOLS, host_keys=CHAINS_ON_LAST_HOSTS)
    cluster.require_success("deploy", "apply", "topology.toml")
    shutil.copytree(cluster.deployment, cluster.directory / "stale")
    cluster.write_topology(HOSTS, top_level=POOLS, host_keys=CHAINS_ON_FIRST_HOSTS)
    cluster.require_success("deploy", "apply", "topology.toml")
    cluster.send_transfer()
    if not is_control:
        for host in HOSTS:
            cluster.copy_bundle(host)
    data_before = list_chain_data(cluster)
    controller = cluster.start_command("controller.log", "deploy", "controller", "--deployment", "stale")
    time.sleep(15)
    log_message(
        f"the stale controller's exit code: {controller.poll()}; its log: {cluster.read_log('controller.log')!r}"
    )
    controller.kill()
    controller.wait()
    data_after = list_chain_data(cluster)
    deleted = [name for name in data_before if name not in data_after]
    log_message(f"deleted data directories: {deleted}")
    cluster.start_command("latest-controller.log", "deploy", "controller")
    is_settled = cluster.send_transfer(timeout_seconds=25)
    log_message(cluster.run_command("deploy", "status")[1].get("problems"))
    return (
        bool(deleted) or not is_settled,
        "the stale controller to stop with CHANGE_REFUSED and change nothing",
        f"the data of {len(deleted)} of {len(data_before)} chain replicas deleted; with the latest controller, settled = {is_settled}",
    )


run_scenario(check_stale_controller)
