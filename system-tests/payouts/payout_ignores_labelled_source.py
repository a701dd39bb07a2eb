"""CLI-16: rows of another source chain are paid, if it is `1 (retail)` under `From`, or `1` under `Charge to`.

One file has a local payment on each of two chains, and is run with each --chain. The control has a file for each chain.
"""

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

LABELLED_CHAINS = ("0 (main)", "1 (retail)")
COLUMNS = {"From": LABELLED_CHAINS, "Paid from": LABELLED_CHAINS, "Charge to": ("0", "1"), "Bill to": ("0", "1")}


def test_payout_ignores_labelled_source(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    network.fund_wallet(network.run_checked("address", ALICE_KEY)["address"], chain=1, issuer=0, amount=1000)
    overpaid = {}
    for index, (header, cells) in enumerate(COLUMNS.items()):
        recipient = network.create_wallet(f"recipient-{index}.key")
        rows = "".join(f"{cell};{chain};{recipient};DEV0;15\n" for chain, cell in enumerate(cells))
        (network.directory / "payouts.csv").write_text(f"{header};destination;recipient;token;amount\n{rows}")
        for chain in (0, 1):
            if IS_CONTROL:
                text = f"destination;recipient;token;amount\n{chain};{recipient};DEV0;15\n"
                (network.directory / "payouts.csv").write_text(text)
            (network.run_checked if IS_CONTROL else network.run_command)(
                "transfer", "--key", ALICE_KEY, "--chain", chain, "--file", "payouts.csv", "--name", index
            )
        if (credit := sum(network.query_balance(chain, recipient, "DEV0") for chain in (0, 1)) // 10**6) > 30:
            overpaid[header] = credit
    return not overpaid, f"expected at most the file's 30 DEV0 under each header, got more under {overpaid}"


run_test(test_payout_ignores_labelled_source, Devnet)
