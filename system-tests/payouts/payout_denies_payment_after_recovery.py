"""A run that has paid rows after a recovery ends with a final error and "this run paid nothing".

Two payouts of the same rows start after the backup's cut, the second with --repeat-of. It is still running when the
recovery voids both. Its pending batch executes, and the repeated look-up then finds no predecessor.
With --unnamed, the wallet's first payout has no name, and a named payout of other rows runs right after the recovery.
The script then follows the error's advice, and passes a new name.
The control restarts the network without a recovery.
"""

import signal
import sys
import time

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import wait_until
from harness.workspace import collect_result

ROW_COUNT = 200


def test_payout_denies_payment_after_recovery(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    network.write_payout_file("rows.csv", [(1, recipient, "DEV0", "1base")] * ROW_COUNT)
    network.write_payout_file("other.csv", [(0, recipient, "DEV0", "7base")])
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 20, "--burst-seconds", 5)
    network.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
    time.sleep(1)
    transfer = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file"]
    options = []
    if not is_unnamed:
        network.run_checked(*transfer, "rows.csv", "--name", "january")
        options = ["--name", "february", "--repeat-of", "january"]
    initial_balance = network.query_balance(1, recipient, "DEV0")
    run = network.start_command(*transfer, "rows.csv", *options)
    wait_until(lambda: network.query_balance(1, recipient, "DEV0") > initial_balance, 60, "the first batch")
    if is_unnamed:
        time.sleep(0.5)
        run.send_signal(signal.SIGSTOP)
    network.restart(loses_disks=not IS_CONTROL)
    if is_unnamed:
        network.run_checked(*transfer, "other.csv", "--name", "other")
        run.send_signal(signal.SIGCONT)
    result = collect_result(run)
    print(result.report)
    time.sleep(3)
    balance = network.query_balance(1, recipient, "DEV0")
    denies_payment = "paid nothing" in result.report.get("error", {}).get("message", "")
    summary = (
        f"expected exit code 0 or 4, got {result.describe_outcome()}, "
        f"'paid nothing' is {denies_payment}, and the recipient has {balance} payments"
    )
    if denies_payment and is_unnamed:
        rerun = network.run_command(*transfer, "rows.csv", "--name", "january")
        summary += f"; with a new name {rerun.describe_outcome()} and {network.query_balance(1, recipient, 'DEV0')}"
    return not (denies_payment and balance > 0), summary


is_unnamed = "--unnamed" in sys.argv
run_test(test_payout_denies_payment_after_recovery, Devnet)
