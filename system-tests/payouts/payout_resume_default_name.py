"""`--name default` cannot resume an unnamed payout that has spent all of its first token.

The wallet holds exactly the file's totals of two tokens. The run is interrupted after the rows of
DEV0. The control resumes without --name, which the command allows only for 12 hours.
"""

import signal
import time

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import wait_until
from harness.workspace import collect_result

DEV1_ROW_COUNT = 60


def test_payout_resume_default_name(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    sender = network.create_wallet("sender.key")
    recipient = network.create_wallet("recipient.key")
    network.fund_wallet(sender, chain=0, issuer=0, amount=10)
    network.fund_wallet(sender, chain=0, issuer=1, amount=DEV1_ROW_COUNT)
    # The quota only slows the run, so that the signal arrives before its end.
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 10, "--burst-seconds", 1)
    rows = [(0, recipient, "DEV0", 10)] + [(1, recipient, "DEV1", 1)] * DEV1_ROW_COUNT
    network.write_payout_file("payouts.csv", rows)
    command = ["transfer", "--key", "sender.key", "--chain", 0, "--file", "payouts.csv"]
    first_run = network.start_command(*command)
    wait_until(lambda: network.query_balance(0, recipient, "DEV0") > 0, 60, "the row of DEV0")
    first_run.send_signal(signal.SIGINT)
    if collect_result(first_run).exit_code != 130:
        raise HarnessError("the first run ended before SIGINT")
    time.sleep(3)
    result = network.run_command(*command, *([] if IS_CONTROL else ["--name", "default"]))
    print(result.report.get("error"))
    paid_count = network.query_balance(1, recipient, "DEV1") // 10**6
    return result.exit_code == 0 and paid_count == DEV1_ROW_COUNT, (
        f"expected exit code 0 with {DEV1_ROW_COUNT} rows of DEV1 paid, got "
        f"{result.describe_outcome()} with {paid_count} paid"
    )


run_test(test_payout_resume_default_name, Devnet)
