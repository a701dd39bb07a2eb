"""H235: a transfer settles after one host has rebooted while another is dead. With --control no host reboots."""

import signal

from harness.api import describe_outcome
from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary

TIMEOUT_SECONDS = 30


def test_reboot_beside_dead_host(network: Deployment) -> Verdict:
    network.create(2)
    network.send_transfers(0, 1, 1)
    network.kill_host("host-2")
    network.gateways = [node.public_address for node in network.list_nodes("gateway-") if node.host != "host-2"]
    network.send_transfers(0, 1, 1)
    if not IS_CONTROL:
        network.restart_hosts(["host-1"], signal.SIGKILL)
    operation = network.sign_withdrawal(0, 1, 1)
    result = network.submit_operation(operation, TIMEOUT_SECONDS)
    network.start_host("host-2")
    final_outcome = describe_outcome(network.submit_operation(operation, 60))
    actual = f"{describe_outcome(result)}, and {final_outcome} once the dead host had returned"
    return "receipt" in result, format_summary(f"a receipt within {TIMEOUT_SECONDS} s", actual)


run_test(test_reboot_beside_dead_host, Deployment)
