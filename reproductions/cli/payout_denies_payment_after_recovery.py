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

from devnet import ALICE_KEY, Devnet, collect_result, run_main, wait_until

ROW_COUNT = 200


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        devnet.write_payout_file("rows.csv", [(1, recipient, "DEV0", "1base")] * ROW_COUNT)
        devnet.write_payout_file("other.csv", [(0, recipient, "DEV0", "7base")])
        devnet.run_checked("operator", "set-quota", 0, "--exits-per-second", 20, "--burst-seconds", 5)
        devnet.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
        time.sleep(1)
        transfer = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file"]
        options = []
        if not is_unnamed:
            devnet.run_checked(*transfer, "rows.csv", "--name", "january")
            options = ["--name", "february", "--repeat-of", "january"]
        initial_balance = devnet.get_balance(1, recipient, "DEV0")
        run = devnet.start_command(*transfer, "rows.csv", *options)
        wait_until(lambda: devnet.get_balance(1, recipient, "DEV0") > initial_balance, "the first batch")
        if is_unnamed:
            time.sleep(0.5)
            run.send_signal(signal.SIGSTOP)
        devnet.restart_nodes(loses_disks=not is_control)
        if is_unnamed:
            devnet.run_checked(*transfer, "other.csv", "--name", "other")
            run.send_signal(signal.SIGCONT)
        result = collect_result(run)
        print(result.report)
        time.sleep(3)
        balance = devnet.get_balance(1, recipient, "DEV0")
        denies_payment = "paid nothing" in result.report.get("error", {}).get("message", "")
        summary = (
            f"expected exit code 0 or 4, got {result.describe_outcome()}, "
            f"'paid nothing' is {denies_payment}, and the recipient has {balance} payments"
        )
        if denies_payment and is_unnamed:
            rerun = devnet.run_command(*transfer, "rows.csv", "--name", "january")
            summary += f"; with a new name {rerun.describe_outcome()} and {devnet.get_balance(1, recipient, 'DEV0')}"
        return not (denies_payment and balance > 0), summary


if is_unnamed := "--unnamed" in sys.argv:
    sys.argv.remove("--unnamed")
run_main(run_test, __doc__)
