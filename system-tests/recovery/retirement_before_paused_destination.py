"""docs/retirement.md, L218: without --strand-balances, `retire-chain` gives up no refund that the chain's wallets are owed.

A chain that runs other software is paused, and has not credited a payment from chain 1. The operator winds chain 1 down,
and retires it first. With --control the destination is closed instead of paused.
"""

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.protocol import Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until

AMOUNT = 500


def test_order(network: Deployment) -> Verdict:
    network.create(2)
    deployment = ("--deployment", network.deployment)
    destination, _ = network.admit_external_chain("member")
    network.withdraw(1, [Output(destination, network.wallets[1].address, TOKEN, AMOUNT)])
    network.run_operator("close-chain" if IS_CONTROL else "pause-chain", destination)

    def retire_chain(chain: int, *options: str) -> int:
        file = f"{chain}.retirement"
        log(network.run_checked("export-retirement", "--chain", chain, "--output-file", file, *deployment))
        network.run_checked("deploy", "backup", "--output-directory", f"backup-{chain}")
        arguments = ("--retirement-file", file, "--backup-directory", f"backup-{chain}", *options, *deployment)
        result = network.run_command("operator", "retire-chain", chain, *arguments, timeout_seconds=30)
        log(result)
        return result.exit_code

    network.run_operator("drain-chain", 1, "--successor", 0)
    network.run_checked("sweep", "--chain", 1, "--key", "wallet-0.key", *deployment)
    network.run_operator("close-chain", 1)
    exit_code = retire_chain(1)
    if exit_code != 3:
        network.run_operator("close-chain", destination)
        retire_chain(destination, "--strand-balances")
        log(network.run_command("refund", "1.retirement", *deployment))
    poll_until(lambda: network.get_balance(0, 0) == 2 * network.initial_balance, 5)
    loss = 2 * network.initial_balance - network.get_balance(0, 0)
    summary = f"expected a refusal of `retire-chain`, or no loss; got exit code {exit_code} and a loss of {loss}"
    return exit_code == 3 or loss == 0, summary


run_test(test_order, Deployment)
