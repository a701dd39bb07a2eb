"""CLI-16: with `--destination 1`, a row with 2 under `Recipient ledger` is paid on chain 1.

The control has the columns `source` and `destination`, and must be paid on chain 2.
"""

from devnet import ALICE_KEY, Devnet, run_main

HEADERS = ["Recipient ledger", "To ledger", "Target ledger", "Beneficiary ledger"]


def run_test(is_control):
    with Devnet(chain_count=3) as devnet:
        misdirected = []
        for index, header in enumerate(["destination"] if is_control else HEADERS):
            recipient = devnet.create_wallet(f"recipient-{index}.key")
            source_header = "source" if is_control else "Source ledger"
            text = f"{source_header};{header};recipient;token;amount\n0;2;{recipient};DEV0;10\n"
            (devnet.directory / "payouts.csv").write_text(text)
            options = [*([] if is_control else ["--destination", 1]), "--file", "payouts.csv", "--name", index]
            (devnet.run_checked if is_control else devnet.run_command)(
                "transfer", "--key", ALICE_KEY, "--chain", 0, *options
            )
            if devnet.get_balance(1, recipient, "DEV0"):
                misdirected.append(header)
        return not misdirected, f"expected no credit on chain 1 for a row to chain 2, got one under {misdirected}"


run_main(run_test, __doc__)
