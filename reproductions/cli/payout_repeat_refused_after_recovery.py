"""CLI-13: after a payout has finished with recovery markers, the next month's `--repeat-of` is refused.

The wallet holds the file's total. A recovery voids the guards and the first batch, and the pending batch, which has
almost all of the total, then executes. The payout finishes with exit code 0. The control restarts without a recovery.
"""

import time

from devnet import Devnet, HarnessError, collect_result, run_main, wait_until


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient, payer = devnet.create_wallet("recipient.key"), devnet.create_wallet("payer.key")
        amounts = [1] * 100 + [1000] * 100
        total = sum(amounts)
        devnet.write_payout_file("rows.csv", [(1, recipient, "DEV0", f"{amount}base") for amount in amounts])
        devnet.run_checked("operator", "set-quota", 0, "--exits-per-second", 20, "--burst-seconds", 5)
        devnet.fund_wallet(payer, 0, 0, f"{total}base")
        devnet.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
        time.sleep(1)
        payout = ["transfer", "--key", "payer.key", "--chain", 0, "--file", "rows.csv", "--name"]
        run = devnet.start_command(*payout, "january")
        wait_until(lambda: devnet.get_balance(1, recipient, "DEV0") > 0, "the first batch")
        devnet.restart_nodes(loses_disks=not is_control)
        print("first run:", collect_result(run).report)
        print("rerun:", devnet.run_checked(*payout, "january"))
        if (balance := devnet.get_balance(1, recipient, "DEV0")) != total:
            raise HarnessError(f"expected a balance of {total} after january, got {balance}")
        devnet.fund_wallet(payer, 0, 0, f"{total}base")
        result = devnet.run_command(*payout, "february", "--repeat-of", "january")
        print("with --repeat-of:", result.report)
        if result.exit_code != 0:
            print("without --repeat-of:", devnet.run_command(*payout, "february").report)
            print("january again:", devnet.run_command(*payout, "january").describe_outcome())
            print(
                "february again:", devnet.run_command(*payout, "february", "--repeat-of", "january").describe_outcome()
            )
        return result.exit_code == 0, f"expected exit code 0 from february, got {result.describe_outcome()}"


run_main(run_test, __doc__)
