"""docs/retirement.md, RET-6: a payout shows each refunded row as `returned` and exits with 9, also once the retired
chain's replicas are stopped. That chain has credited the payout's first rows. With --control its replicas keep running.

By default one withdrawal has a credited and a refunded row. With --large no withdrawal has both: 4,000 rows are
credited, and 1,000 refunded."""

import sys

from harness.client import RECIPIENTS
from harness.devnet import ALICE_KEY, Devnet
from harness.protocol import encode_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log
from harness.waiting import wait_until

CREDITED_COUNT, REFUNDED_COUNT = (4000, 1000) if "--large" in sys.argv else (1, 1)
PAYOUT = ("transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payout.csv", "--name", "january")


def test_refunded_rows(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    sender, (credited, refunded) = network.wallets[0].address, sorted(RECIPIENTS[:2], key=encode_address)
    # Rows below the minimum wait for a claim, as the last rows do if the destination fails during the payout.
    network.run_checked("policy", "set", "--key", ALICE_KEY, "--chain", 1, "--minimum", "DEV0=2")
    rows = [(1, credited, "DEV0", 5)] * CREDITED_COUNT + [(1, refunded, "DEV0", 1)] * REFUNDED_COUNT
    network.write_payout_file("payout.csv", rows)
    balance = network.query_balance(0, sender, "DEV0")
    network.run_checked(*PAYOUT, "--no-wait")
    credited_units = CREDITED_COUNT * 5_000_000
    wait_until(lambda: network.query_balance(1, credited, "DEV0") == credited_units, 30, "the credits")

    network.run_operator("close-chain", 1)
    network.run_checked("export-retirement", "--chain", 1, "--output-file", "1.retirement")
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    options = ("--retirement-file", "1.retirement", "--backup-directory", "backup", "--strand-balances")
    log(network.run_operator("retire-chain", 1, *options)["refunds"])
    wait_until(lambda: network.query_balance(0, sender, "DEV0") == balance - credited_units, 10, "the refunds")
    for node in () if IS_CONTROL else network.list_replicas("chain-1"):
        node.stop()

    outcomes = []
    for arguments in ((*PAYOUT, "--dry-run"), PAYOUT):
        exit_code = network.run_command(*arguments, timeout_seconds=10).exit_code
        outcomes.append((exit_code, network.count_statuses("payout.january.results.csv")))
    holds = all(code != 0 and counts.get("returned") == REFUNDED_COUNT for code, counts in outcomes)
    return holds, format_summary(f"{REFUNDED_COUNT} returned rows in a dry run and in a run", str(outcomes))


run_test(test_refunded_rows, Devnet)
