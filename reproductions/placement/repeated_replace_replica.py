"""OPS-12: an earlier `operator replace-replica` is repeated after the member's next replacement.

The control repeats the latest command instead.
"""

import shutil
import time

from cluster import log_message, run_scenario


def replace_replica(cluster, chain, index, machine):
    """Follows docs/operations.md, and returns the operator's command."""
    address, request_file = cluster.get_address(machine), f"request-{machine}.toml"
    cluster.stop_machine(f"m{index}")
    cluster.require_success("member", "replace", index, f"--replica={address}:7000,{address}:10000")
    shutil.copy(cluster.directory / "member" / "request.toml", cluster.directory / request_file)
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
    cluster.require_success(*command)
    cluster.require_success("member", "install", "admission.bin")
    cluster.copy_bundle(f"at-{address}", machine, cluster.directory / "member")
    cluster.start_machine(machine)
    time.sleep(6)
    return command


def check_repeated_command(cluster, is_control):
    cluster.has_controller = False
    cluster.start_network(["a", "b", "c"])
    chain = cluster.start_member(["m0", "m1", "m2"])
    commands = [replace_replica(cluster, chain, 1, "m3"), replace_replica(cluster, chain, 2, "m4")]
    check = ("status", "--chain", chain, "--check", "--deployment", "deployment")
    cluster.require_success(*check)
    exit_code, _ = cluster.run_command(*commands[int(is_control)])
    time.sleep(8)
    status_code, status = cluster.run_command(*check)
    log_message(f"status: {status}")
    has_retired_record = (
        f"{cluster.get_address('m2')}:7000".encode() in (cluster.deployment / "network/node-records.bin").read_bytes()
    )
    return (
        has_retired_record or status_code != 0,
        "a refusal or no change, and a healthy chain",
        f"exit code {exit_code}, replica 2's retired machine in the records = {has_retired_record}, `status --check` exits with {status_code}",
    )


run_scenario(check_repeated_command)
