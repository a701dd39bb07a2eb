"""`unclaimed` exits 4 on a closed chain, if one automatic transfer reached the wallet while that chain was paused.

It then omits the wallet's manual transfer too. The control sends no transfer during the pause.
"""

import time

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_unclaimed_fails_after_late_transfer(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    transfer = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--output", f"1,{recipient},DEV0,2"]
    network.run_checked(*transfer)
    network.run_checked(*transfer, "--manual")
    network.run_checked("operator", "pause-chain", 1)
    time.sleep(3)
    if not IS_CONTROL:
        network.run_checked(*transfer, "--no-wait")
    time.sleep(3)
    network.run_checked("operator", "close-chain", 1)
    time.sleep(5)
    result = network.run_command("unclaimed", "--chain", 1, recipient)
    print(result.report)
    transfer_count = len(result.report.get("transfers", []))
    return (
        result.exit_code == 0,
        f"expected exit code 0, got {result.describe_outcome()} and {transfer_count} transfers",
    )


run_test(test_unclaimed_fails_after_late_transfer, Devnet)
