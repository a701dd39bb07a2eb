"""OPS-7, OPS-8: a dead host is removed, repaired and added again, with the documented `rsync -a` of its new bundle.

In the control the machine's old bundle is deleted first.
"""

import shutil

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary
from harness.waiting import wait_until
from harness.workspace import describe_error

HOSTS = ["a", "b", "c", "d"]
POOLS = "checker_count = 2\nrelayer_count = 2\ngateway_count = 2"


def test_removed_host_added_again(network: Deployment) -> Verdict:
    network.has_controller = True
    network.chain_count = 4
    network.create(hosts=HOSTS, top_level=POOLS)
    network.command_timeout_seconds = 30
    network.stop_host("a")
    network.write_topology(HOSTS[1:], top_level=POOLS)
    network.run_checked("deploy", "apply", "topology.toml")

    network.write_topology(HOSTS, top_level=POOLS)
    command = network.start_logged_command("apply.log", "deploy", "apply", "topology.toml", "--timeout-seconds", 20)
    wait_until(lambda: "waiting for every host" in network.read_log("apply.log"), 30, "the bundle of host a")
    if IS_CONTROL:
        shutil.rmtree(network.get_host_path("a", "bundle"))
    network.copy_bundle("a")
    network.start_host("a")
    if command.wait() != 0:
        raise HarnessError(f"`deploy apply` failed: {network.read_log('apply.log')}")
    exit_code, status = network.run_command("host", "status", "--data-directory", network.get_host_path("a", "data"))
    extra_nodes = set(network.list_installed_nodes("a")) - set(network.list_planned_nodes("a"))
    return exit_code == 0, format_summary(
        "`host status` to exit with 0 after `deploy apply`",
        f"exit code {exit_code} ({describe_error(status)}), and {len(extra_nodes)} nodes that are not in the host's layout",
    )


run_test(test_removed_host_added_again, Deployment)
