"""OPS-5: `replace-host` without `--name` is repeated after the new host has started. An operator command follows.

The control runs it once.
"""

import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary
from harness.workspace import describe_error


def test_repeated_replace_host_same_name(network: Deployment) -> Verdict:
    network.create(hosts=["a", "b", "c"])
    network.command_timeout_seconds = 30
    network.stop_host("b")
    time.sleep(0.5)
    address = network.get_address("new-b")
    command = ("deploy", "replace-host", "b", "--address", address, "--listen-address", address)
    network.run_checked(*command)
    network.copy_bundle("b", machine="new-b")
    network.start_host("new-b")
    network.run_checked("deploy", "wait")
    if not IS_CONTROL:
        exit_code, result = network.run_command(*command)
        if "has been replaced at" not in describe_error(result):
            raise HarnessError(f"expected a refusal; got exit code {exit_code}: {result}")
    if not network.run_transfer():
        raise HarnessError("no transfer settles after the replacement")
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 1000, "--deployment", "deployment")
    network.stop_host("c")
    is_settled = network.run_transfer(timeout_seconds=20)
    return is_settled, format_summary("hosts a and b to settle without host c", f"settled = {is_settled}")


run_test(test_repeated_replace_host_same_name, Deployment)
