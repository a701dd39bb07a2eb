"""CLI-13: after a recovery, a payout cannot finish although its wallet holds exactly what the unpaid rows need.

The wallet holds the file's total, from before the backup. The recovery voids the guards and the first batch, and the pending
batch then executes. The guards' amounts go up to the file's total, so the rest of the balance cannot restore them, and
every run fails with INSUFFICIENT_BALANCE. The control restarts the network without a recovery.
"""

import time

from devnet import Devnet, collect_result, run_main, wait_until

ROW_COUNT = 200


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient, payer = devnet.create_wallet("recipient.key"), devnet.create_wallet("payer.key")
        devnet.write_payout_file("rows.csv", [(1, recipient, "DEV0", "1base")] * ROW_COUNT)
        devnet.run_checked("operator", "set-quota", 0, "--exits-per-second", 20, "--burst-seconds", 5)
        devnet.fund_wallet(payer, 0, 0, f"{ROW_COUNT}base")
        devnet.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
        time.sleep(1)
        payout = ["transfer", "--key", "payer.key", "--chain", 0, "--file", "rows.csv", "--name", "january"]
        run = devnet.start_command(*payout)
        wait_until(lambda: devnet.get_balance(1, recipient, "DEV0") > 0, "the first batch")
        devnet.restart_nodes(loses_disks=not is_control)
        print("first run:", collect_result(run).report)
        print("dry run:", devnet.run_command(*payout, "--dry-run").report)
        result = devnet.run_command(*payout)
        print("rerun:", result.report)
        paid_count, balance = devnet.get_balance(1, recipient, "DEV0"), devnet.get_balance(0, payer, "DEV0")
        devnet.fund_wallet(payer, 0, 0, f"{ROW_COUNT}base")
        outcome = devnet.run_command(*payout).describe_outcome()
        print(f"after a top-up: {outcome}, {devnet.get_balance(1, recipient, 'DEV0')} payments")
        return paid_count == ROW_COUNT, (
            f"expected {ROW_COUNT} payments, got {paid_count} and {result.describe_outcome()}; the wallet holds {balance}"
        )


run_main(run_test, __doc__)
