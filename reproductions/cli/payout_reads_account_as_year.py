"""CLI-16: rows of another source chain are paid, if the account number beside it looks like a year.

One file has a local payment on each of two chains, and is run with each --chain. The control has a file for each chain.
"""

from devnet import ALICE_KEY, Devnet, run_main

COLUMNS = [("Debit account", "{chain}-2001")]


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        sender = devnet.run_checked("address", ALICE_KEY)["address"]
        devnet.fund_wallet(sender, chain=1, issuer=0, amount=1000)
        overpaid = {}
        for index, (header, template) in enumerate(COLUMNS):
            recipient = devnet.create_wallet(f"recipient-{index}.key")
            cells = [template.format(sender=sender, chain=chain) for chain in (0, 1)]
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
