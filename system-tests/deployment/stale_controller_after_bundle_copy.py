"""OPS-11: the operator copies the current bundles to the hosts again, and then a stale controller starts.

The control leaves out that copy.
"""

import shutil
import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log

HOSTS = ["a", "b", "c", "d", "e", "f"]
POOLS = "checker_count = 2\nrelayer_count = 2\ngateway_count = 2"
HUB_ROLES = {"roles": ["aggregator", "checker", "relayer", "gateway"]}
CHAINS_ON_FIRST_HOSTS = dict.fromkeys(HOSTS[3:], HUB_ROLES)
CHAINS_ON_LAST_HOSTS = dict.fromkeys(HOSTS[:3], HUB_ROLES)


def list_chain_data(network: Deployment):
    paths = network.directory.glob("machines/*/data/chain-*/data")
    return sorted(f"{path.parents[2].name}:{path.parent.name}" for path in paths)


def test_stale_controller_after_bundle_copy(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create(hosts=HOSTS, top_level=POOLS, host_keys=CHAINS_ON_FIRST_HOSTS)
    network.command_timeout_seconds = 30
    network.write_topology(HOSTS, top_level=POOLS, host_keys=CHAINS_ON_LAST_HOSTS)
    network.run_checked("deploy", "apply", "topology.toml")
    shutil.copytree(network.deployment, network.directory / "stale")
    network.write_topology(HOSTS, top_level=POOLS, host_keys=CHAINS_ON_FIRST_HOSTS)
    network.run_checked("deploy", "apply", "topology.toml")
    network.run_transfer()
    if not IS_CONTROL:
        for host in HOSTS:
            network.copy_bundle(host)
    data_before = list_chain_data(network)
    controller = network.start_logged_command("controller.log", "deploy", "controller", "--deployment", "stale")
    time.sleep(15)
    log(f"the stale controller's exit code: {controller.poll()}; its log: {network.read_log('controller.log')!r}")
    controller.kill()
    controller.wait()
    data_after = list_chain_data(network)
    deleted = [name for name in data_before if name not in data_after]
    log(f"deleted data directories: {deleted}")
    network.start_logged_command("latest-controller.log", "deploy", "controller")
    is_settled = network.run_transfer(timeout_seconds=25)
    log(network.run_command("deploy", "status")[1].get("problems"))
    return (not deleted and is_settled), format_summary(
        "the stale controller to stop with CHANGE_REFUSED and change nothing",
        f"the data of {len(deleted)} of {len(data_before)} chain replicas deleted; with the latest controller, settled = {is_settled}",
    )


run_test(test_stale_controller_after_bundle_copy, Deployment)
