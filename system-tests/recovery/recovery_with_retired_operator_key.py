"""Recovers with a copy of `deployment` from before a rotation of the operator's key, which a member's chain knows.

--control recovers with the current copy. With --stopped-member the member returns only after `accept-loss`.
"""

import shutil
import socket
import sys

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import poll_until


def is_listening(address: str, port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((address, port)) == 0


def test_retired_operator_key(network: Deployment) -> Verdict:
    network.create()
    member_chain, member_hosts = network.admit_member()
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    old_copy = shutil.copytree(network.deployment, network.directory / "old-copy")
    network.run_operator("rotate-key", "operator")
    if not IS_CONTROL:
        shutil.rmtree(network.deployment)
        old_copy.rename(network.deployment)
    # The members return after the restored aggregator runs, so that no other node learns of the rotation.
    network.stop_hosts(member_hosts)
    public_key = network.restore_network("backup")
    if not IS_CONTROL:
        network.run_operator("registry")
    if "--stopped-member" in sys.argv:
        network.run_operator("accept-loss", "--public-key", public_key)
        network.restart_hosts(member_hosts)
        balance = network.get_balance_or_error(member_chain, 0, 60)
        return balance == 0, f"expected the member's chain to answer with balance 0; got {balance}"
    for name in member_hosts:
        network.start_host(name)
    if not poll_until(lambda: all(is_listening(name.removeprefix("at-"), 7000) for name in member_hosts), 60):
        raise HarnessError("the member's replicas do not listen")
    registry_file = network.deployment / "network/registry.bin"
    registry = registry_file.read_bytes()
    exit_code, result = network.run_command(
        "operator", "accept-loss", "--public-key", public_key, "--deployment", network.deployment
    )
    if IS_CONTROL:
        return exit_code == 0, f"expected the loss to be accepted; got exit code {exit_code}: {result}"
    is_refused = "refuses the operator key" in str(result) and registry_file.read_bytes() == registry
    return is_refused, f"expected a refusal that leaves the registry unchanged; got exit code {exit_code}: {result}"


run_test(test_retired_operator_key, Deployment)
