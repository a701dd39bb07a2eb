"""`unclaimed` exits 4 for ever for a wallet on a closed chain, and omits its unclaimed transfer.

docs/cli.md says that a closed chain causes no failure. Its replicas run, and `is-claimed` answers for both
transfers. The listing waits for the chain's latest committed epoch as soon as one of the wallet's transfers is
claimed. The control closes the chain too, but the wallet has no claimed transfer.
"""

import time

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_unclaimed_fails_on_closed_chain(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    if not IS_CONTROL:
        network.fund_wallet(recipient, chain=1, issuer=0, amount=1)
    network.run_checked("transfer", "--key", ALICE_KEY, "--chain", 0, "--output", f"1,{recipient},DEV0,2", "--manual")
    network.run_checked("operator", "close-chain", 1)
    time.sleep(5)
    for position in range(1 if IS_CONTROL else 2):
        network.run_checked("is-claimed", "--source", 0, "--position", position)
    result = network.run_command("unclaimed", "--chain", 1, recipient)
    print(result.report)
    transfer_count = len(result.report.get("transfers", []))
    return (
        result.exit_code == 0,
        f"expected exit code 0, got {result.describe_outcome()} and {transfer_count} transfers",
    )


run_test(test_unclaimed_fails_on_closed_chain, Devnet)
