"""UPG-2, CLI-16: a column such as `dst_chain_id` that agrees with `--destination` is refused as another source.

Commit 833a9e2 pays these files, and later ones need `--ignore-column`. The control names the column `Recipient network`.
"""

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

HEADERS = ["dst_chain_id", "Deposit network", "Customer chain", "Address network", "To wallet chain"]


def test_payout_refuses_destination_column(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    refused = {}
    for index, header in enumerate(["Recipient network"] if IS_CONTROL else HEADERS):
        recipient = network.create_wallet(f"recipient-{index}.key")
        (network.directory / "payouts.csv").write_text(f"{header};recipient;token;amount\n1;{recipient};DEV0;10\n")
        options = ["--destination", 1, "--file", "payouts.csv", "--name", index, "--ignore-column", header]
        result = network.run_command("transfer", "--key", ALICE_KEY, "--chain", 0, *options)
        if result.exit_code != 0:
            print(result.report)
            refused[header] = result.exit_code
    return not refused, f"expected each file to be paid, got the exit codes {refused}"


run_test(test_payout_refuses_destination_column, Devnet)
