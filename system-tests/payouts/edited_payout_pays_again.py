"""A paid file gets one more row and a new name, and its first row is paid again. The control keeps the name."""

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_edited_payout_pays_again(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipients = [network.create_wallet(f"recipient-{index}.key") for index in range(2)]
    rows = [(1, recipient, "DEV0", "5base") for recipient in recipients]
    command = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payouts.csv", "--name"]
    network.write_payout_file("payouts.csv", rows[:1])
    network.run_checked(*command, "june")
    network.write_payout_file("payouts.csv", rows)
    network.run_command(*command, "june" if IS_CONTROL else "june-corrected")
    credit = network.query_balance(1, recipients[0], "DEV0")
    return credit == 5, f"expected the unchanged row to be paid once, got {credit // 5} payments"


run_test(test_edited_payout_pays_again, Devnet)
