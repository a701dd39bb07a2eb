"""A destination is closed between the debit and the claim, so nobody holds the amount. The control leaves it open."""

from devnet import Devnet, run_main


def run_test(is_control: bool) -> tuple[bool, str]:
    with Devnet(chain_count=2) as devnet:
        sender = devnet.create_wallet("sender.key")
        devnet.fund_wallet(sender, chain=0, issuer=0, amount="5base")
        output = f"1,{sender},DEV0,5base"
        devnet.run_checked("transfer", "--key", "sender.key", "--chain", 0, "--output", output, "--manual")
        if not is_control:
            devnet.run_checked("operator", "close-chain", 1)
        claim = devnet.run_command("--timeout-seconds", 20, "claim", "--source", 0, "--position", 0)
        refund = devnet.get_balance(0, sender, "DEV0")
        return claim.exit_code == 0 or refund == 5, (
            f"expected a credit or a refund, got a refund of {refund} and the claim's {claim.describe_outcome()}"
        )


run_main(run_test, __doc__)
