"""CLI-16: another wallet's address under `Debit account` or `Paid by` is ignored, so rows are paid twice.

One file has a row for each of two wallets, and is run with each key. The control names the column `Sender`.
"""

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

HEADERS = ["Debit account", "Debit wallet", "Debit address", "Paid by", "Funding wallet", "Ledger"]


def test_payout_ignores_debit_wallet(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    senders = [network.run_checked("address", ALICE_KEY)["address"], network.create_wallet("second.key")]
    network.fund_wallet(senders[1], chain=0, issuer=0, amount=1000)
    overpaid = {}
    for index, header in enumerate(["Sender"] if IS_CONTROL else HEADERS):
        recipient = network.create_wallet(f"recipient-{index}.key")
        rows = "".join(f"{sender};1;{recipient};DEV0;{amount}\n" for sender, amount in zip(senders, (10, 20)))
        (network.directory / "payouts.csv").write_text(f"{header};destination;recipient;token;amount\n{rows}")
        for key in (ALICE_KEY, "second.key"):
            network.run_command("transfer", "--key", key, "--chain", 0, "--file", "payouts.csv", "--name", index)
        if (credit := network.query_balance(1, recipient, "DEV0") // 10**6) > 30:
            overpaid[header] = credit
    return not overpaid, f"expected at most the file's 30 DEV0 under each header, got more under {overpaid}"


run_test(test_payout_ignores_debit_wallet, Devnet)
