"""`--name default` cannot resume an unnamed payout that has spent all of its first token.

The wallet holds exactly the file's totals of two tokens. The run is interrupted after the rows of
DEV0. The control resumes without --name, which the command allows only for 12 hours.
"""

import signal
import time

from devnet import Devnet, HarnessError, collect_result, run_main, wait_until

DEV1_ROW_COUNT = 60


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        sender = devnet.create_wallet("sender.key")
        recipient = devnet.create_wallet("recipient.key")
        devnet.fund_wallet(sender, chain=0, issuer=0, amount=10)
        devnet.fund_wallet(sender, chain=0, issuer=1, amount=DEV1_ROW_COUNT)
        # The quota only slows the run, so that the signal arrives before its end.
        devnet.run_checked("operator", "set-quota", 0, "--exits-per-second", 10, "--burst-seconds", 1)
        rows = [(0, recipient, "DEV0", 10)] + [(1, recipient, "DEV1", 1)] * DEV1_ROW_COUNT
        devnet.write_payout_file("payouts.csv", rows)
        command = ["transfer", "--key", "sender.key", "--chain", 0, "--file", "payouts.csv"]
        first_run = devnet.start_command(*command)
        wait_until(lambda: devnet.get_balance(0, recipient, "DEV0") > 0, "the row of DEV0")
        first_run.send_signal(signal.SIGINT)
        if collect_result(first_run).exit_code != 130:
            raise HarnessError("the first run ended before SIGINT")
        time.sleep(3)
        result = devnet.run_command(*command, *([] if is_control else ["--name", "default"]))
        print(result.report.get("error"))
        paid_count = devnet.get_balance(1, recipient, "DEV1") // 10**6
        return result.exit_code == 0 and paid_count == DEV1_ROW_COUNT, (
            f"expected exit code 0 with {DEV1_ROW_COUNT} rows of DEV1 paid, got "
            f"{result.describe_outcome()} with {paid_count} paid"
        )


run_main(run_test, __doc__)
