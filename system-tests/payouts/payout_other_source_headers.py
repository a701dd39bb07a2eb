"""A source column is still ignored under a header such as `Chain (source)`, so rows are paid twice.

One file has a row for each of two source chains, and is run on each. The control names the column
`Source chain`.
"""

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

HEADERS = ["Chain (source)", "chain_from", "source_id", "Source chain no.", "Sending chain"]


def test_payout_other_source_headers(network: Devnet) -> Verdict:
    network.create(chain_count=3)
    network.fund_wallet(network.run_checked("address", ALICE_KEY)["address"], chain=2, issuer=0, amount=1000)
    overpaid = {}
    for index, header in enumerate(["Source chain"] if IS_CONTROL else HEADERS):
        recipient = network.create_wallet(f"recipient-{index}.key")
        (network.directory / "payouts.csv").write_text(
            f"{header},destination,recipient,token,amount\n0,1,{recipient},DEV0,10\n2,1,{recipient},DEV0,20\n"
        )
        for chain in (0, 2):
            network.run_command(
                "transfer", "--key", ALICE_KEY, "--chain", chain, "--file", "payouts.csv", "--name", index
            )
        if (credit := network.query_balance(1, recipient, "DEV0") // 10**6) > 30:
            overpaid[header] = credit
    return not overpaid, f"expected at most the file's 30 DEV0 under each header, got more under {overpaid}"


run_test(test_payout_other_source_headers, Devnet)
