"""UPG-2, CLI-16: a payout file whose `Sender ID` or `Payer number` column holds a customer number is refused.

Release 0.2.0 pays these files, and later ones need `--ignore-column`. The control names the column `Customer ID`.
"""

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

HEADERS = ["Sender ID", "payer_id", "Payer number", "Source code", "Funding source ID"]


def test_payout_refuses_customer_id_column(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    refused = {}
    for index, header in enumerate(["Customer ID"] if IS_CONTROL else HEADERS):
        recipient = network.create_wallet(f"recipient-{index}.key")
        text = f"{header},destination,recipient,token,amount\n48213,1,{recipient},DEV0,10\n"
        (network.directory / f"{index}.csv").write_text(text)
        options = ["--file", f"{index}.csv", "--name", index, "--ignore-column", header]
        result = network.run_command("transfer", "--key", ALICE_KEY, "--chain", 0, *options)
        if result.exit_code != 0:
            print(result.report)
            refused[header] = result.exit_code
    return not refused, f"expected each file to be paid, got the exit codes {refused}"


run_test(test_payout_refuses_customer_id_column, Devnet)
