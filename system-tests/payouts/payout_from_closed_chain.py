"""Once its source is closed, no command reports a payout's rows or repeats a transfer's receipt.

The source's three replicas run, and none restarts. By default the script makes a dry run of a paid
payout. With --repeat it repeats an executed `transfer --id` after 55 s, when 16 empty epochs have
filled the pipeline. The control closes no chain.
"""

import sys
import time

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_payout_from_closed_chain(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    network.write_payout_file("rows.csv", [(1, recipient, "DEV0", 5)])
    command = ["--timeout-seconds", 10, "transfer", "--key", ALICE_KEY, "--chain", 0]
    if repeats_transfer:
        command += ["--output", f"1,{recipient},DEV0,5", "--id", "ab" * 16]
    else:
        command += ["--file", "rows.csv", "--name", "january"]
    network.run_checked(*command)
    if not IS_CONTROL:
        network.run_checked("operator", "close-chain", 0)
    time.sleep(55 if repeats_transfer else 5)
    result = network.run_command(*command, *([] if repeats_transfer else ["--dry-run"]))
    print(result.report)
    return result.exit_code == 0, f"expected the report of the paid transfer, got {result.describe_outcome()}"


repeats_transfer = "--repeat" in sys.argv
run_test(test_payout_from_closed_chain, Devnet)
