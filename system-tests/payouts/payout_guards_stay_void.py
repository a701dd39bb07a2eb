"""CLI-13: a payout that a recovery leaves short of funds keeps its paid rows without guards.

The recovery voids the wallet's top-up, the guards and the first batch. The pending batch then executes from the
earlier balance. The repeated run fails its balance check before it restores the guards. After a new top-up, the
same file under another name pays every row. The control restarts the network without a recovery.
"""

import time

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import wait_until
from harness.workspace import collect_result


def test_payout_guards_stay_void(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient, payer = network.create_wallet("recipient.key"), network.create_wallet("payer.key")
    network.write_payout_file("rows.csv", [(1, recipient, "DEV0", "1base")] * 300)
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 20, "--burst-seconds", 5)
    network.fund_wallet(payer, 0, 0, "150base")
    network.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
    time.sleep(1)
    network.fund_wallet(payer, 0, 0, "1000base")
    transfer = ["transfer", "--key", "payer.key", "--chain", 0, "--file", "rows.csv", "--name"]
    run = network.start_command(*transfer, "january")
    wait_until(lambda: network.query_balance(1, recipient, "DEV0") > 0, 60, "the first batch")
    network.restart(loses_disks=not IS_CONTROL)
    print(collect_result(run).report)
    time.sleep(2)
    print("paid", network.query_balance(1, recipient, "DEV0"))
    network.fund_wallet(payer, 0, 0, "1000base")
    result = network.run_command(*transfer, "jan")
    balance = network.query_balance(1, recipient, "DEV0")
    return (
        balance <= 300,
        f"expected PAYOUT_REPEATED, got {result.describe_outcome()} and {balance} payments for 300 rows",
    )


run_test(test_payout_guards_stay_void, Devnet)
