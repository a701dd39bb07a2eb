"""OPS-5: `replace-host` for a host that still runs is repeated, while another host is down.

The control runs the command once.
"""

import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary


def test_repeated_replace_host(network: Deployment) -> Verdict:
    network.create(hosts=["a", "b", "c"])
    network.command_timeout_seconds = 30
    address = network.get_address("b2")
    command = ("deploy", "replace-host", "b", "--name", "b2", "--address", address, "--listen-address", address)
    result = network.run_checked(*command)
    network.stop_host("c")
    if not result["is_old_host_running"] or not network.run_transfer(timeout_seconds=30):
        raise HarnessError("hosts a and b do not settle after the first command")
    if not IS_CONTROL:
        result = network.run_checked(*command)
    time.sleep(3)
    is_settled = network.run_transfer(timeout_seconds=20)
    return is_settled, format_summary(
        "is_old_host_running = True, no records sent, and a transfer that settles",
        f"is_old_host_running = {result['is_old_host_running']}, records sent to "
        f"{result.get('updated_node_count', 0)} nodes, settled = {is_settled}",
    )


run_test(test_repeated_replace_host, Deployment)
