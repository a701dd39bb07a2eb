"""REC-11, REC-13, OPS-12: `accept-loss` forks the registry after a `rotate-key operator` that was killed after its commit.

The operator's directory is the latest one and has `operator/next-operator.key`. Every hub disk is then lost, and a member
keeps running. With --survivor there is no member, and one host keeps its disk. With --control the operator runs
`operator publish` after the kill, which completes the rotation. With --stopped-member the member is down during the recovery.
"""

import sys

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log

HAS_SURVIVOR = "--survivor" in sys.argv


def interrupt_rotation(network: Deployment) -> None:
    """Leaves the files that a kill between the aggregator's commit and the write of `registry.bin` leaves."""
    blocked_path = network.deployment / f"operator/retired-{network.run_operator('registry')['operator_key']}.key"
    registry_file = network.deployment / "network/registry.bin"
    registry = registry_file.read_bytes()
    blocked_path.mkdir()
    _, result = network.run_command("operator", "rotate-key", "operator", "--deployment", network.deployment)
    if blocked_path.name not in str(result):
        raise HarnessError(f"expected the rotation to fail at {blocked_path.name}; got {result}")
    blocked_path.rmdir()
    registry_file.write_bytes(registry)


def test_recovery(network: Deployment) -> Verdict:
    network.create()
    member_chain, member_hosts = (None, []) if HAS_SURVIVOR else network.admit_member()
    network.run_operator("set-quota", 0, "--exits-per-second", 15000)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    interrupt_rotation(network)
    if IS_CONTROL:
        network.run_operator("publish")
    stopped_hosts = member_hosts if "--stopped-member" in sys.argv else []
    network.stop_hosts(stopped_hosts)
    public_key = network.restore_network("backup", network.hosts[: 2 if HAS_SURVIVOR else 3])
    target = ("--deployment", "deployment")
    log("accept-loss:", network.run_command("operator", "accept-loss", "--public-key", public_key, *target))
    network.restart_hosts(stopped_hosts)
    log("publish:", network.run_command("operator", "publish", *target))
    exit_code, result = network.run_command("deploy", "wait", *target)
    if HAS_SURVIVOR:
        return exit_code == 0, f"expected `deploy wait` to succeed; got {result}"
    assert member_chain is not None
    balance = network.get_balance_or_error(member_chain, 0, 60)
    return balance == 0, f"expected the member's chain to answer with balance 0; got {balance}"


run_test(test_recovery, Deployment)
