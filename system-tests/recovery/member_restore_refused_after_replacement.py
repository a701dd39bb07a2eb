"""REC-8, REC-9, REC-11: `host restore` refuses a member the very backup whose cut the operator has accepted.

Every disk is lost, and one of the member's machines has a new address. The operator recovers and tells the member,
which moves that replica and restores each host. With --control no machine has a new address.
"""

import signal

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import ADDRESS_PREFIX
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def test_member_restore(network: Deployment) -> Verdict:
    network.create()
    member = network.directory / "member"
    chain, hosts = network.admit_member()
    network.send_transfers(0, chain, 5)
    network.run_checked("deploy", "backup", "--output-directory", "backup", "--member-chain", chain)
    network.stop_hosts(hosts, signal.SIGKILL)
    for name in hosts:
        network.delete_data(name)
    network.recover_network("backup")
    if not IS_CONTROL:
        address = f"{ADDRESS_PREFIX}21"
        network.run_checked("member", "replace", 2, f"--replica={address}:7000,{address}:10000", "--deployment", member)
        network.run_operator("replace-replica", chain, member / "request.toml", "--output-file", "replacement.bin")
        network.run_checked("member", "install", "replacement.bin", "--deployment", member)
        hosts[2] = f"at-{address}"
    exit_codes = []
    for name in hosts:
        network.copy_bundle(name, member)
        exit_code, result = network.restore_host(name, "backup")
        log("host restore on", name, exit_code, result)
        exit_codes.append(exit_code)
        network.start_host(name)
    balance = network.get_balance_or_error(chain, 1, 5 if any(exit_codes) else 30)
    log("debited on chain 0:", INITIAL_BALANCE - network.get_balance(0, 0))
    return (
        balance == 5,
        f"expected the exit codes [0, 0, 0] and a balance of 5; got {exit_codes} and {str(balance)[:80]}",
    )


run_test(test_member_restore, Deployment)
