"""CLI-13: a payout that a recovery leaves short of funds keeps its paid rows without guards.

The recovery voids the wallet's top-up, the guards and the first batch. The pending batch then executes from the
earlier balance. The repeated run fails its balance check before it restores the guards. After a new top-up, the
same file under another name pays every row. The control restarts the network without a recovery.
"""

import time

from devnet import Devnet, collect_result, run_main, wait_until


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient, payer = devnet.create_wallet("recipient.key"), devnet.create_wallet("payer.key")
        devnet.write_payout_file("rows.csv", [(1, recipient, "DEV0", "1base")] * 300)
        devnet.run_checked("operator", "set-quota", 0, "--exits-per-second", 20, "--burst-seconds", 5)
        devnet.fund_wallet(payer, 0, 0, "150base")
        devnet.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
        time.sleep(1)
        devnet.fund_wallet(payer, 0, 0, "1000base")
        transfer = ["transfer", "--key", "payer.key", "--chain", 0, "--file", "rows.csv", "--name"]
        run = devnet.start_command(*transfer, "january")
        wait_until(lambda: devnet.get_balance(1, recipient, "DEV0") > 0, "the first batch")
        devnet.restart_nodes(loses_disks=not is_control)
        print(collect_result(run).report)
        time.sleep(2)
        print("paid", devnet.get_balance(1, recipient, "DEV0"))
        devnet.fund_wallet(payer, 0, 0, "1000base")
        result = devnet.run_command(*transfer, "jan")
        balance = devnet.get_balance(1, recipient, "DEV0")
        return (
            balance <= 300,
            f"expected PAYOUT_REPEATED, got {result.describe_outcome()} and {balance} payments for 300 rows",
        )


run_main(run_test, __doc__)
