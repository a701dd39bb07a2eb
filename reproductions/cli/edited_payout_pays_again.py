"""A paid file gets one more row and a new name, and its first row is paid again. The control keeps the name."""

from devnet import ALICE_KEY, Devnet, run_main


def run_test(is_control: bool) -> tuple[bool, str]:
    with Devnet(chain_count=2) as devnet:
        recipients = [devnet.create_wallet(f"recipient-{index}.key") for index in range(2)]
        rows = [(1, recipient, "DEV0", "5base") for recipient in recipients]
        command = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payouts.csv", "--name"]
        devnet.write_payout_file("payouts.csv", rows[:1])
        devnet.run_checked(*command, "june")
        devnet.write_payout_file("payouts.csv", rows)
        devnet.run_command(*command, "june" if is_control else "june-corrected")
        credit = devnet.get_balance(1, recipients[0], "DEV0")
        return credit == 5, f"expected the unchanged row to be paid once, got {credit // 5} payments"


run_main(run_test, __doc__)
