"""A dry run calls paid rows `unpaid` after a payout has continued across a recovery.

The recovery voids the payout's guards, its expiry marker and its first rows. The run keeps retrying, and
then pays its remaining rows without guards. A look-up that finds no name guard reads no row, so it calls
every row `unpaid`. The script then pays the `unpaid` rows in a new file, as docs/wallets.md says.
With --rerun the quota splits each batch in two, the operator then raises it, and the script only repeats the
same command. That pays the first batch whole, including the second part that has executed.
The control restarts the network without a recovery.
"""

import sys
import time

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import wait_until
from harness.workspace import collect_result

ROW_COUNT = 300


def test_payout_across_recovery(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    network.write_payout_file("rows.csv", [(1, recipient, "DEV0", "1base")] * ROW_COUNT)
    burst_seconds = 2 if repeats_command else 4
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 25, "--burst-seconds", burst_seconds)
    network.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
    time.sleep(1)
    payout = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "rows.csv", "--name", "january"]
    first_run = network.start_command(*payout, "--no-wait")
    wait_until(lambda: network.query_balance(1, recipient, "DEV0") > 0, 60, "the first rows")
    network.restart(loses_disks=not IS_CONTROL)
    result = collect_result(first_run)
    if result.exit_code != 0:
        raise HarnessError(f"the first run did not continue: {result.report}")
    time.sleep(5)
    paid_count = network.query_balance(1, recipient, "DEV0")
    if repeats_command:
        network.run_checked("operator", "set-quota", 0, "--exits-per-second", 1000)
        network.run_checked(*payout)
        balance = network.query_balance(1, recipient, "DEV0")
        return (
            balance == ROW_COUNT,
            f"expected {ROW_COUNT} payments, got {paid_count} and after the rerun {balance}",
        )
    network.run_checked(*payout, "--dry-run")
    unpaid_count = network.count_statuses("rows.january.results.csv").get("unpaid", 0)
    if unpaid_count:
        network.write_payout_file("rest.csv", [(1, recipient, "DEV0", "1base")] * unpaid_count)
        network.run_checked(*payout[:5], "--file", "rest.csv", "--name", "january-rest")
    balance = network.query_balance(1, recipient, "DEV0")
    return balance <= ROW_COUNT, (
        f"expected at most {ROW_COUNT - paid_count} unpaid rows and {ROW_COUNT} payments, got {unpaid_count} "
        f"unpaid rows with {paid_count} paid, and then {balance} payments"
    )


repeats_command = "--rerun" in sys.argv
run_test(test_payout_across_recovery, Devnet)
