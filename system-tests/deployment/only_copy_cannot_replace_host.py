"""OPS-5: with an older copy of `deployment` as the only one left, a dead host can never be replaced while the network runs.

Host c is replaced. The operator's machine is then lost, and `deployment` is put back from before that. Host c dies again.
With --control the copy is from after the first replacement.
"""

import shutil

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary
from harness.workspace import describe_error


def replace_dead_host(network: Deployment, machine):
    address = network.get_address(machine)
    exit_code, result = network.run_command(
        "deploy", "replace-host", "c", "--address", address, "--listen-address", address
    )
    if exit_code != 0:
        return exit_code, result
    network.copy_bundle("c", machine=machine)
    network.start_host(machine)
    return network.run_command("deploy", "wait")


def test_only_copy_cannot_replace_host(network: Deployment) -> Verdict:
    network.create(hosts=["a", "b", "c"])
    network.command_timeout_seconds = 30
    saved = shutil.copytree(network.deployment, network.directory / "saved")
    network.stop_host("c")
    assert replace_dead_host(network, "c2")[0] == 0
    if not IS_CONTROL:
        shutil.rmtree(network.deployment)
        saved.rename(network.deployment)
    network.stop_host("c2")
    network.run_command("operator", "publish", "--deployment", "deployment", timeout_seconds=5)
    # Each run raises the incarnation, so the second one is above that of the dead machine.
    network.run_command("deploy", "replace-host", "c", "--address", network.get_address("c3"))
    exit_code, result = replace_dead_host(network, "c4")
    return exit_code == 0, format_summary(
        "the replacement to catch up", f"exit code {exit_code} ({describe_error(result)[:260]})"
    )


run_test(test_only_copy_cannot_replace_host, Deployment)
