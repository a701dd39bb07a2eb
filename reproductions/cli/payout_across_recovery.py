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

from devnet import ALICE_KEY, Devnet, HarnessError, collect_result, run_main, wait_until

ROW_COUNT = 300


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        devnet.write_payout_file("rows.csv", [(1, recipient, "DEV0", "1base")] * ROW_COUNT)
        burst_seconds = 2 if repeats_command else 4
        devnet.run_checked("operator", "set-quota", 0, "--exits-per-second", 25, "--burst-seconds", burst_seconds)
        devnet.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
        time.sleep(1)
        payout = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "rows.csv", "--name", "january"]
        first_run = devnet.start_command(*payout, "--no-wait")
        wait_until(lambda: devnet.get_balance(1, recipient, "DEV0") > 0, "the first rows")
        devnet.restart_nodes(loses_disks=not is_control)
        result = collect_result(first_run)
        if result.exit_code != 0:
            raise HarnessError(f"the first run did not continue: {result.report}")
        time.sleep(5)
        paid_count = devnet.get_balance(1, recipient, "DEV0")
        if repeats_command:
            devnet.run_checked("operator", "set-quota", 0, "--exits-per-second", 1000)
            devnet.run_checked(*payout)
            balance = devnet.get_balance(1, recipient, "DEV0")
            return (
                balance == ROW_COUNT,
                f"expected {ROW_COUNT} payments, got {paid_count} and after the rerun {balance}",
            )
        devnet.run_checked(*payout, "--dry-run")
        unpaid_count = devnet.count_statuses("rows.january.results.csv").get("unpaid", 0)
        if unpaid_count:
            devnet.write_payout_file("rest.csv", [(1, recipient, "DEV0", "1base")] * unpaid_count)
            devnet.run_checked(*payout[:5], "--file", "rest.csv", "--name", "january-rest")
        balance = devnet.get_balance(1, recipient, "DEV0")
        return balance <= ROW_COUNT, (
            f"expected at most {ROW_COUNT - paid_count} unpaid rows and {ROW_COUNT} payments, got {unpaid_count} "
            f"unpaid rows with {paid_count} paid, and then {balance} payments"
        )


if repeats_command := "--rerun" in sys.argv:
    sys.argv.remove("--rerun")
run_main(run_test, __doc__)
