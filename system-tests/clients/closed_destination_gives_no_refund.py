"""A destination is closed between the debit and the claim, so nobody holds the amount. The control leaves it open."""

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_closed_destination_gives_no_refund(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    sender = network.create_wallet("sender.key")
    network.fund_wallet(sender, chain=0, issuer=0, amount="5base")
    output = f"1,{sender},DEV0,5base"
    network.run_checked("transfer", "--key", "sender.key", "--chain", 0, "--output", output, "--manual")
    if not IS_CONTROL:
        network.run_checked("operator", "close-chain", 1)
    claim = network.run_command("--timeout-seconds", 20, "claim", "--source", 0, "--position", 0)
    refund = network.query_balance(0, sender, "DEV0")
    return claim.exit_code == 0 or refund == 5, (
        f"expected a credit or a refund, got a refund of {refund} and the claim's {claim.describe_outcome()}"
    )


run_test(test_closed_destination_gives_no_refund, Devnet)
