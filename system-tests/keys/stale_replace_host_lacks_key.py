"""OPS-13, OPS-5 (a variant of H7): `replace-host` in a copy from before a key rotation starts replicas without the current key.

Host b is replaced from that copy, `deploy wait` follows, and then host c. Host a then dies.
With --control the copy is from after the rotation.
"""

import shutil

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary
from harness.workspace import describe_error


def test_stale_replace_host_lacks_key(network: Deployment) -> Verdict:
    network.create(hosts=["a", "b", "c"])
    network.command_timeout_seconds = 30
    saved = shutil.copytree(network.deployment, network.directory / "saved")
    options = ("--deployment", "deployment")
    key = network.run_checked("add-key", "aggregator", "--key-file", "next.key", *options)["public_key"]
    for node in (f"aggregator-replica-{index}" for index in range(3)):
        network.copy_bundle(network.find_planned_host(node), subdirectory=f"nodes/{node}")
    network.run_checked("operator", "rotate-key", "aggregator", "--public-key", key, *options)
    if not IS_CONTROL:
        shutil.rmtree(network.deployment)
        saved.rename(network.deployment)
    expectation = "a refusal, a failing `deploy wait`, or a transfer that settles"
    for host in "bc":
        network.stop_host(host)
        address = network.get_address(f"{host}2")
        exit_code, result = network.run_command(
            "deploy", "replace-host", host, "--address", address, "--listen-address", address
        )
        if exit_code == 0:
            network.copy_bundle(host, machine=f"{host}2")
            network.start_host(f"{host}2")
            exit_code, result = network.run_command("deploy", "wait", timeout_seconds=15)
        if exit_code != 0:
            return True, format_summary(expectation, f"{describe_error(result)}; settled = {network.run_transfer()}")
    network.stop_host("a")
    is_settled = network.run_transfer(timeout_seconds=25)
    return is_settled, format_summary(expectation, f"settled = {is_settled}")


run_test(test_stale_replace_host_lacks_key, Deployment)
