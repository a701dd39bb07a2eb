"""CLI-13: after a payout has finished with recovery markers, the next month's `--repeat-of` is refused.

The wallet holds the file's total. A recovery voids the guards and the first batch, and the pending batch, which has
almost all of the total, then executes. The payout finishes with exit code 0. The control restarts without a recovery.
"""

import time

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import wait_until
from harness.workspace import collect_result


def test_payout_repeat_refused_after_recovery(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient, payer = network.create_wallet("recipient.key"), network.create_wallet("payer.key")
    amounts = [1] * 100 + [1000] * 100
    total = sum(amounts)
    network.write_payout_file("rows.csv", [(1, recipient, "DEV0", f"{amount}base") for amount in amounts])
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 20, "--burst-seconds", 5)
    network.fund_wallet(payer, 0, 0, f"{total}base")
    network.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
    time.sleep(1)
    payout = ["transfer", "--key", "payer.key", "--chain", 0, "--file", "rows.csv", "--name"]
    run = network.start_command(*payout, "january")
    wait_until(lambda: network.query_balance(1, recipient, "DEV0") > 0, 60, "the first batch")
    network.restart(loses_disks=not IS_CONTROL)
    print("first run:", collect_result(run).report)
    print("rerun:", network.run_checked(*payout, "january"))
    if (balance := network.query_balance(1, recipient, "DEV0")) != total:
        raise HarnessError(f"expected a balance of {total} after january, got {balance}")
    network.fund_wallet(payer, 0, 0, f"{total}base")
    result = network.run_command(*payout, "february", "--repeat-of", "january")
    print("with --repeat-of:", result.report)
    if result.exit_code != 0:
        print("without --repeat-of:", network.run_command(*payout, "february").report)
        print("january again:", network.run_command(*payout, "january").describe_outcome())
        print("february again:", network.run_command(*payout, "february", "--repeat-of", "january").describe_outcome())
    return result.exit_code == 0, f"expected exit code 0 from february, got {result.describe_outcome()}"


run_test(test_payout_repeat_refused_after_recovery, Devnet)
