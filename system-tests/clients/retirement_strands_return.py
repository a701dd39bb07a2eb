"""P8, RET-1, docs/retirement.md: without --strand-balances, `retire-chain` destroys no money of the chain's wallets.
A wallet's returnable payment waits for a destination that is down, and is returned just after `close-chain`.
With --control the destination is back before the sweep."""

from harness.client import RECIPIENTS
from harness.devnet import ALICE_KEY, Devnet
from harness.flagged_operations import FlaggedOutput, SignedAction, encode_withdrawal, list_stages, submit_action
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log
from harness.waiting import wait_until

AMOUNT = 500_000_000


def wait_for_return(network: Devnet, signed: SignedAction) -> None:
    for node in network.list_replicas("chain-1"):
        node.start()
    wait_until(lambda: list_stages(network, signed) == ["STAGE_RETURNED"], 60, "the return")


def test_return_in_flight(network: Devnet) -> Verdict:
    network.create_unsupervised(3)
    sender, recipient = network.wallets[0].address, RECIPIENTS[0]
    balance = network.query_balance(2, sender, "DEV2")
    network.run_checked("wallet-state", "set", "--chain", 1, "--key", ALICE_KEY, recipient, "blocked")
    for node in network.list_replicas("chain-1"):
        node.stop()
    output = FlaggedOutput(1, recipient, "2:0", AMOUNT, is_returnable=True)
    signed = submit_action(network, 2, encode_withdrawal([output]))

    network.run_operator("drain-chain", 2, "--successor", 0)
    if IS_CONTROL:
        wait_for_return(network, signed)
        wait_until(lambda: network.query_balance(2, sender, "DEV2") == balance, 30, "the return's credit")
    network.run_checked("sweep", "--chain", 2, "--key", ALICE_KEY)
    network.run_operator("close-chain", 2)
    if not IS_CONTROL:
        wait_for_return(network, signed)
    file_report = network.run_checked("export-retirement", "--chain", 2, "--output-file", "2.retirement")
    log(file_report)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    options = ("--retirement-file", "2.retirement", "--backup-directory", "backup")
    exit_code, report = network.run_command("operator", "retire-chain", 2, *options)
    log(report)

    loss = balance - network.query_balance(0, sender, "DEV2")
    actual = (
        f"holdings {file_report['holdings']}, {file_report['unclaimed_exit_count']} unclaimed exits, "
        f"exit code {exit_code}, {list_stages(network, signed)}, and a loss of {loss}"
    )
    return exit_code == 3 or loss == 0, format_summary("a refusal of `retire-chain`, or no loss", actual)


run_test(test_return_in_flight, Devnet)
