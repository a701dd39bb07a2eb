"""CLI-16: with `--destination 1`, a row with 2 under `Recipient ledger` is paid on chain 1.

The control has the columns `source` and `destination`, and must be paid on chain 2.
"""

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

HEADERS = ["Recipient ledger", "To ledger", "Target ledger", "Beneficiary ledger"]


def test_payout_ignores_recipient_ledger(network: Devnet) -> Verdict:
    network.create(chain_count=3)
    misdirected = []
    for index, header in enumerate(["destination"] if IS_CONTROL else HEADERS):
        recipient = network.create_wallet(f"recipient-{index}.key")
        source_header = "source" if IS_CONTROL else "Source ledger"
        text = f"{source_header};{header};recipient;token;amount\n0;2;{recipient};DEV0;10\n"
        (network.directory / "payouts.csv").write_text(text)
        options = [*([] if IS_CONTROL else ["--destination", 1]), "--file", "payouts.csv", "--name", index]
        (network.run_checked if IS_CONTROL else network.run_command)(
            "transfer", "--key", ALICE_KEY, "--chain", 0, *options
        )
        if network.query_balance(1, recipient, "DEV0"):
            misdirected.append(header)
    return not misdirected, f"expected no credit on chain 1 for a row to chain 2, got one under {misdirected}"


run_test(test_payout_ignores_recipient_ledger, Devnet)
