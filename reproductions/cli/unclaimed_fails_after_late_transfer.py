"""`unclaimed` exits 4 on a closed chain, if one automatic transfer reached the wallet while that chain was paused.

It then omits the wallet's manual transfer too. The control sends no transfer during the pause.
"""

import time

from devnet import ALICE_KEY, Devnet, run_main


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        transfer = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--output", f"1,{recipient},DEV0,2"]
        devnet.run_checked(*transfer)
        devnet.run_checked(*transfer, "--manual")
        devnet.run_checked("operator", "pause-chain", 1)
        time.sleep(3)
        if not is_control:
            devnet.run_checked(*transfer, "--no-wait")
        time.sleep(3)
        devnet.run_checked("operator", "close-chain", 1)
        time.sleep(5)
        result = devnet.run_command("unclaimed", "--chain", 1, recipient)
        print(result.report)
        transfer_count = len(result.report.get("transfers", []))
        return (
            result.exit_code == 0,
            f"expected exit code 0, got {result.describe_outcome()} and {transfer_count} transfers",
        )


run_main(run_test, __doc__)
