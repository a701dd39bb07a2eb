"""REC-11, docs/retirement.md: after a recovery to a cut after the closing, `refund` claims the retired chain's exits again.

A member's chain is swept while its successor's minimum holds the exit. The backup precedes the credits, and the retirement file follows
them. If `retire-chain` refuses that backup, the operator makes another. With --control the file precedes the backup.
"""

import signal

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until, wait_until

TRANSFER_COUNT = 7


def test_sweep_after_recovery(network: Deployment) -> Verdict:
    network.create(2)
    chain, machines = network.admit_member()
    network.send_transfers(0, chain, TRANSFER_COUNT)
    expected_balance = network.get_balance(1, 1) + TRANSFER_COUNT
    network.run_operator("drain-chain", chain, "--successor", 1)
    policy_arguments = ("policy", "set", "--chain", 1, "--key", "wallet-0.key", "--deployment", "deployment")
    network.run_checked(*policy_arguments, "--minimum", "GOLD=100")
    log(network.run_checked("sweep", "--chain", chain, "--key", "wallet-0.key", "--deployment", "deployment"))
    network.run_operator("close-chain", chain)
    export_arguments = (
        "export-retirement",
        "--chain",
        chain,
        "--output-file",
        "retirement",
        "--deployment",
        "deployment",
    )
    if IS_CONTROL:
        log(network.run_checked(*export_arguments))
    network.run_checked("deploy", "backup", "--output-directory", "backup-after-close")
    network.run_checked(*policy_arguments, "--minimum", "GOLD=0base")
    wait_until(lambda: network.get_balance(1, 1) == expected_balance, 30, "the sweep's credit")
    if not IS_CONTROL:
        log(network.run_checked(*export_arguments))
    backup = "backup-after-close"
    retire_arguments = ("retire-chain", chain, "--retirement-file", "retirement", "--backup-directory")
    if (
        network.run_command("operator", *retire_arguments, backup, "--deployment", "deployment").exit_code == 3
        and not IS_CONTROL
    ):
        network.run_checked("deploy", "backup", "--output-directory", backup := "backup-after-file")
    network.run_operator(*retire_arguments, backup)
    network.stop_hosts(machines, signal.SIGKILL)
    network.recover_network(backup)
    network.run_checked(*policy_arguments, "--minimum", "GOLD=0base")
    result = network.run_command("refund", "retirement", "--deployment", "deployment")
    is_credited = poll_until(lambda: network.get_balance(1, 1) == expected_balance, 15)
    return bool(is_credited), f"expected the balance {expected_balance}; got {network.get_balance(1, 1)} after {result}"


run_test(test_sweep_after_recovery, Deployment)
