"""A running payout keeps debiting rows to a destination for the rest of its run after that has blocked the source.

The source's quota of 10 exits a second stretches the run to 40 s. The destination blocks the source after 3 s. Rows that
are debited over 15 s later, beyond the SDKs' 10 s of policy reuse, are counted. The control blocks before the run.
"""

import time

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.workspace import collect_result

ROW_COUNT = 400
GRACE_SECONDS = 15


def test_payout_debits_after_refusal(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    sender = network.create_wallet("sender.key")
    network.fund_wallet(sender, 0, 0, ROW_COUNT)
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 10, "--burst-seconds", 1)
    network.write_payout_file("rows.csv", [(1, recipient, "DEV0", 1) for _ in range(ROW_COUNT)])
    block = ["policy", "set", "--chain", 1, "--key", ALICE_KEY, "--block", 0]
    if IS_CONTROL:
        network.run_checked(*block)
    process = network.start_command("transfer", "--key", "sender.key", "--chain", 0, "--file", "rows.csv")
    time.sleep(3)
    network.run_checked(*block)
    time.sleep(GRACE_SECONDS)
    balance = network.query_balance(0, sender, "DEV0")
    result = collect_result(process)
    late_row_count = (balance - network.query_balance(0, sender, "DEV0")) // 1_000_000
    print(result.report.get("error"), network.count_statuses("rows.default.results.csv"))
    return late_row_count == 0, (
        f"expected no debit over {GRACE_SECONDS} s after the destination blocked the source, "
        f"got {late_row_count} of {ROW_COUNT} rows, and {result.describe_outcome()}"
    )


run_test(test_payout_debits_after_refusal, Devnet)
