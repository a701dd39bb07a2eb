"""CLI-11: a payout that a known rule refuses pays nothing, and its dry run fails. The source is draining, so it sends no
returnable output. With --control the destination is draining instead."""

from harness.client import RECIPIENTS
from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary

PAYOUT = ("transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payout.csv", "--name", "january")


def test_draining_source(network: Devnet) -> Verdict:
    network.create(2)
    network.run_operator("drain-chain", 1 if IS_CONTROL else 0)
    network.write_payout_file("payout.csv", [(0, RECIPIENTS[0], "DEV0", 5), (1, RECIPIENTS[1], "DEV0", 7)])
    runs = [(*PAYOUT, "--returnable", "--dry-run"), (*PAYOUT, "--returnable")]
    outcomes = [network.run_command(*arguments, timeout_seconds=10).describe_outcome() for arguments in runs]
    statuses = network.count_statuses("payout.january.results.csv")
    retry = network.run_command(*PAYOUT, timeout_seconds=10).describe_outcome()
    holds = outcomes[0] != "exit code 0" and statuses == {"unpaid": 2}
    actual = f"{outcomes}, {statuses}, and without --returnable {retry}"
    return holds, format_summary("a failed dry run, and no paid row", actual)


run_test(test_draining_source, Devnet)
