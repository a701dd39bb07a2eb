"""Moves a running host a second time under the same name and address, as when its DNS name will point to a new machine.

--control stops the host first.
"""

from harness.deployment import Deployment
from harness.hosts import ADDRESS_PREFIX
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_second_move(network: Deployment) -> Verdict:
    network.create()
    network.stop_hosts(["host-1"])
    network.delete_data("host-1")
    address = f"{ADDRESS_PREFIX}2"
    command = ("deploy", "replace-host", "host-1", "--address", address, "--listen-address", address)
    network.run_checked(*command)
    network.copy_bundle("host-1")
    network.start_host("host-1")
    network.run_checked("deploy", "wait")
    if IS_CONTROL:
        network.stop_hosts(["host-1"])
    credential_file = next(network.deployment.glob("hosts/host-1/nodes/aggregator-*/credential.key"))
    credential = credential_file.read_bytes()
    exit_code, _ = network.run_command(*command)
    is_changed = credential_file.read_bytes() != credential
    message = f"expected new credentials or an error; got exit code {exit_code}, and is_changed = {is_changed}"
    return is_changed == (exit_code == 0), message


run_test(test_second_move, Deployment)
