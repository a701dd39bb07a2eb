"""docs/retirement.md: exports that cover a gone chain's last credit yield its retirement file.

A member's chain is lost in a disaster, and no backup has it. Its only export runs past the recovery's cut, and has a
later credit. With --control the export ends before the cut.
"""

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.protocol import MANUAL, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.workspace import describe_error


def test_retirement_after_recovery(network: Deployment) -> Verdict:
    network.create(2)
    chain, machines = network.admit_member()
    network.send_transfers(0, chain, 2)
    network.withdraw(0, [Output(chain, network.wallets[1].address, TOKEN, 500, MANUAL)])
    export_arguments = ("export", "--chain", chain, "--output-file", "member.export", "--deployment", "deployment")
    if IS_CONTROL:
        network.run_checked(*export_arguments)
    network.run_checked("deploy", "backup", "--output-directory", "daily")
    network.send_transfers(0, chain, 2)
    if not IS_CONTROL:
        network.run_checked(*export_arguments)
    network.stop_hosts(machines)
    network.recover_network("daily")
    initial_balance = network.get_balance(0, 0)
    network.run_operator("close-chain", chain)
    result = network.run_command(
        "export-retirement",
        "--chain",
        chain,
        "--output-file",
        "retirement",
        "member.export",
        "--deployment",
        "deployment",
    )
    if result.exit_code == 0:
        options = ("--retirement-file", "retirement", "--strand-balances", "--force")
        log(network.run_operator("retire-chain", chain, *options)["refunds"])
    refunded_amount = network.get_balance(0, 0) - initial_balance
    return (
        refunded_amount == 500,
        f"expected a refund of 500; got {refunded_amount} after {describe_error(result.report)}",
    )


run_test(test_retirement_after_recovery, Deployment)
