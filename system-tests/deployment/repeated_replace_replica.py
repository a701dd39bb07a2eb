"""OPS-12: an earlier `operator replace-replica` is repeated after the member's next replacement.

The control repeats the latest command instead.
"""

import shutil
import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log


def replace_replica(network: Deployment, chain, index, machine):
    """Follows docs/operations.md, and returns the operator's command."""
    address, request_file = network.get_address(machine), f"request-{machine}.toml"
    network.stop_host(f"m{index}")
    network.run_checked("member", "replace", index, f"--replica={address}:7000,{address}:10000")
    shutil.copy(network.directory / "member" / "request.toml", network.directory / request_file)
    command = (
        "operator",
        "replace-replica",
        chain,
        request_file,
        "--output-file",
        "admission.bin",
        "--deployment",
        "deployment",
    )
    network.run_checked(*command)
    network.run_checked("member", "install", "admission.bin")
    network.copy_bundle(f"at-{address}", network.directory / "member", machine=machine)
    network.start_host(machine)
    time.sleep(6)
    return command


def test_repeated_replace_replica(network: Deployment) -> Verdict:
    network.create(hosts=["a", "b", "c"])
    network.command_timeout_seconds = 30
    chain = network.admit_member(machines=["m0", "m1", "m2"])[0]
    commands = [replace_replica(network, chain, 1, "m3"), replace_replica(network, chain, 2, "m4")]
    check = ("status", "--chain", chain, "--check", "--deployment", "deployment")
    network.run_checked(*check)
    exit_code, _ = network.run_command(*commands[int(IS_CONTROL)])
    time.sleep(8)
    status_code, status = network.run_command(*check)
    log(f"status: {status}")
    has_retired_record = (
        f"{network.get_address('m2')}:7000".encode() in (network.deployment / "network/node-records.bin").read_bytes()
    )
    return (not has_retired_record and status_code == 0), format_summary(
        "a refusal or no change, and a healthy chain",
        f"exit code {exit_code}, replica 2's retired machine in the records = {has_retired_record}, `status --check` exits with {status_code}",
    )


run_test(test_repeated_replace_replica, Deployment)
