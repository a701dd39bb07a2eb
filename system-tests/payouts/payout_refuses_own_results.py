"""A payout refuses the `unpaid` rows of its own results file, which docs/wallets.md tells users to pay under a new name.

The digits within the hexadecimal cells of `transfer_id` are read as chain numbers. The control keeps only the payments' columns.
"""

import csv

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_payout_refuses_own_results(network: Devnet) -> Verdict:
    network.create(chain_count=8)
    recipient = network.create_wallet("recipient.key")
    network.write_payout_file("original.csv", [(index % 8, recipient, "DEV0", 5) for index in range(80)])
    payout = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file"]
    network.run_checked(*payout, "original.csv", "--name", "original", "--dry-run")
    rows = [row for row in network.read_results("original.original.results.csv") if row["status"] == "unpaid"]
    rows[0]["amount"] = "6"
    column_names = ["destination", "recipient", "token", "amount"] if IS_CONTROL else list(rows[0])
    with open(network.directory / "remaining.csv", "w", newline="") as file:
        writer = csv.DictWriter(file, column_names, extrasaction="ignore")
        writer.writeheader()
        writer.writerows(rows)
    result = network.run_command(*payout, "remaining.csv", "--name", "remaining")
    errors = result.report.get("errors", [])
    print(*errors[:1])
    return result.exit_code == 0, (
        f"expected exit code 0 for {len(rows)} copied rows, got {result.describe_outcome()} with {len(errors)} refused rows"
    )


run_test(test_payout_refuses_own_results, Devnet)
