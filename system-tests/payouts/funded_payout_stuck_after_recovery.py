"""CLI-13: after a recovery, a payout cannot finish although its wallet holds exactly what the unpaid rows need.

The wallet holds the file's total, from before the backup. The recovery voids the guards and the first batch, and the pending
batch then executes. The guards' amounts go up to the file's total, so the rest of the balance cannot restore them, and
every run fails with INSUFFICIENT_BALANCE. The control restarts the network without a recovery.
"""

import time

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import wait_until
from harness.workspace import collect_result

ROW_COUNT = 200


def test_funded_payout_stuck_after_recovery(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient, payer = network.create_wallet("recipient.key"), network.create_wallet("payer.key")
    network.write_payout_file("rows.csv", [(1, recipient, "DEV0", "1base")] * ROW_COUNT)
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 20, "--burst-seconds", 5)
    network.fund_wallet(payer, 0, 0, f"{ROW_COUNT}base")
    network.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
    time.sleep(1)
    payout = ["transfer", "--key", "payer.key", "--chain", 0, "--file", "rows.csv", "--name", "january"]
    run = network.start_command(*payout)
    wait_until(lambda: network.query_balance(1, recipient, "DEV0") > 0, 60, "the first batch")
    network.restart(loses_disks=not IS_CONTROL)
    print("first run:", collect_result(run).report)
    print("dry run:", network.run_command(*payout, "--dry-run").report)
    result = network.run_command(*payout)
    print("rerun:", result.report)
    paid_count, balance = network.query_balance(1, recipient, "DEV0"), network.query_balance(0, payer, "DEV0")
    network.fund_wallet(payer, 0, 0, f"{ROW_COUNT}base")
    outcome = network.run_command(*payout).describe_outcome()
    print(f"after a top-up: {outcome}, {network.query_balance(1, recipient, 'DEV0')} payments")
    return paid_count == ROW_COUNT, (
        f"expected {ROW_COUNT} payments, got {paid_count} and {result.describe_outcome()}; the wallet holds {balance}"
    )


run_test(test_funded_payout_stuck_after_recovery, Devnet)
