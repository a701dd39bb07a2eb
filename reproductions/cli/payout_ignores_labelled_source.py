"""CLI-16: rows of another source chain are paid, if it is `1 (retail)` under `From`, or `1` under `Charge to`.

One file has a local payment on each of two chains, and is run with each --chain. The control has a file for each chain.
"""

from devnet import ALICE_KEY, Devnet, run_main

LABELLED_CHAINS = ("0 (main)", "1 (retail)")
COLUMNS = {"From": LABELLED_CHAINS, "Paid from": LABELLED_CHAINS, "Charge to": ("0", "1"), "Bill to": ("0", "1")}


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        devnet.fund_wallet(devnet.run_checked("address", ALICE_KEY)["address"], chain=1, issuer=0, amount=1000)
        overpaid = {}
        for index, (header, cells) in enumerate(COLUMNS.items()):
            recipient = devnet.create_wallet(f"recipient-{index}.key")
            rows = "".join(f"{cell};{chain};{recipient};DEV0;15\n" for chain, cell in enumerate(cells))
            (devnet.directory / "payouts.csv").write_text(f"{header};destination;recipient;token;amount\n{rows}")
            for chain in (0, 1):
                if is_control:
                    text = f"destination;recipient;token;amount\n{chain};{recipient};DEV0;15\n"
                    (devnet.directory / "payouts.csv").write_text(text)
                (devnet.run_checked if is_control else devnet.run_command)(
                    "transfer", "--key", ALICE_KEY, "--chain", chain, "--file", "payouts.csv", "--name", index
                )
            if (credit := sum(devnet.get_balance(chain, recipient, "DEV0") for chain in (0, 1)) // 10**6) > 30:
                overpaid[header] = credit
        return not overpaid, f"expected at most the file's 30 DEV0 under each header, got more under {overpaid}"


run_main(run_test, __doc__)
