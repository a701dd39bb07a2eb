"""A running payout keeps debiting rows to a destination for the rest of its run after that has blocked the source.

The source's quota of 10 exits a second stretches the run to 40 s. The destination blocks the source after 3 s. Rows that
are debited over 15 s later, beyond the SDKs' 10 s of policy reuse, are counted. The control blocks before the run.
"""

import time

from devnet import ALICE_KEY, Devnet, collect_result, run_main

ROW_COUNT = 400
GRACE_SECONDS = 15


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        sender = devnet.create_wallet("sender.key")
        devnet.fund_wallet(sender, 0, 0, ROW_COUNT)
        devnet.run_checked("operator", "set-quota", 0, "--exits-per-second", 10, "--burst-seconds", 1)
        devnet.write_payout_file("rows.csv", [(1, recipient, "DEV0", 1) for _ in range(ROW_COUNT)])
        block = ["policy", "set", "--chain", 1, "--key", ALICE_KEY, "--block", 0]
        if is_control:
            devnet.run_checked(*block)
        process = devnet.start_command("transfer", "--key", "sender.key", "--chain", 0, "--file", "rows.csv")
        time.sleep(3)
        devnet.run_checked(*block)
        time.sleep(GRACE_SECONDS)
        balance = devnet.get_balance(0, sender, "DEV0")
        result = collect_result(process)
        late_row_count = (balance - devnet.get_balance(0, sender, "DEV0")) // 1_000_000
        print(result.report.get("error"), devnet.count_statuses("rows.default.results.csv"))
        return late_row_count == 0, (
            f"expected no debit over {GRACE_SECONDS} s after the destination blocked the source, "
            f"got {late_row_count} of {ROW_COUNT} rows, and {result.describe_outcome()}"
        )


run_main(run_test, __doc__)
