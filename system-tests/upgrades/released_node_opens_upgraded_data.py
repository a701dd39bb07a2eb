"""UPG-3: release 0.1.0 does not refuse an upgraded data directory. It changes its files, and panics.

After the upgrade, the hosts start with release 0.1.0. With --control they were never upgraded.
"""

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until
from harness.workspace import get_binary, get_released_binary


def test_released_node(network: Deployment) -> Verdict:
    released_binary = network.binary = get_released_binary("0.1.0")
    network.create()
    if not IS_CONTROL:
        network.binary = get_binary()
    network.restart_hosts()
    network.run_checked("deploy", "wait")
    network.send_transfers(0, 1, 5)
    network.binary = released_binary
    network.restart_hosts()

    def list_panics():
        return [line for line in network.list_crashes() if "panicked at" in line]

    panics = poll_until(list_panics, 10)
    log(panics[:3])
    return not panics, f"expected each node to run or to refuse its data by version; got {len(panics)} panics"


run_test(test_released_node, Deployment)
