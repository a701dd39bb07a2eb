"""OPS-13: `operator rotate-key operator` runs in a copy of the deployment from before hosts were added.

The control runs it in the latest directory.
"""

import shutil
import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log

HOSTS = ["a", "b", "c", "d", "e", "f"]
POOLS = "checker_count = 3\nrelayer_count = 3\ngateway_count = 3"


def test_stale_rotation(network: Deployment) -> Verdict:
    network.has_controller = True
    network.chain_count = 3
    network.create(hosts=HOSTS, top_level=POOLS, host_keys={host: {"roles": []} for host in HOSTS[3:]})
    network.command_timeout_seconds = 30
    shutil.copytree(network.deployment, network.directory / "stale")
    network.write_topology(HOSTS, top_level=POOLS)
    network.run_checked("deploy", "apply", "topology.toml")
    moved_nodes = [node for host in HOSTS[3:] for node in network.list_planned_nodes(host)]
    chain = max(range(3), key=lambda chain: sum(node.startswith(f"chain-{chain}-") for node in moved_nodes))
    log(f"moved nodes: {moved_nodes}")

    directory = "deployment" if IS_CONTROL else "stale"
    exit_code, _ = network.run_command("operator", "rotate-key", "operator", "--deployment", directory)
    time.sleep(3)
    # The timeout exceeds the 80 s within which a node pulls the records that it lacks.
    is_settled = network.run_transfer(chain, (chain + 1) % 3, timeout_seconds=90)
    publish_code, _ = network.run_command("operator", "publish", "--deployment", "deployment", timeout_seconds=5)
    return is_settled, format_summary(
        "CHANGE_REFUSED, or a transfer that settles",
        f"exit code {exit_code}, settled = {is_settled}; `operator publish` in the latest directory exits with {publish_code}",
    )


run_test(test_stale_rotation, Deployment)
