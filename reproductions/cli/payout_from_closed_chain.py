"""Once its source is closed, no command reports a payout's rows or repeats a transfer's receipt.

The source's three replicas run, and none restarts. By default the script makes a dry run of a paid
payout. With --repeat it repeats an executed `transfer --id` after 55 s, when 16 empty epochs have
filled the pipeline. The control closes no chain.
"""

import sys
import time

from devnet import ALICE_KEY, Devnet, run_main


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        devnet.write_payout_file("rows.csv", [(1, recipient, "DEV0", 5)])
        command = ["--timeout-seconds", 10, "transfer", "--key", ALICE_KEY, "--chain", 0]
        if repeats_transfer:
            command += ["--output", f"1,{recipient},DEV0,5", "--id", "ab" * 16]
        else:
            command += ["--file", "rows.csv", "--name", "january"]
        devnet.run_checked(*command)
        if not is_control:
            devnet.run_checked("operator", "close-chain", 0)
        time.sleep(55 if repeats_transfer else 5)
        result = devnet.run_command(*command, *([] if repeats_transfer else ["--dry-run"]))
        print(result.report)
        return result.exit_code == 0, f"expected the report of the paid transfer, got {result.describe_outcome()}"


if repeats_transfer := "--repeat" in sys.argv:
    sys.argv.remove("--repeat")
run_main(run_test, __doc__)
