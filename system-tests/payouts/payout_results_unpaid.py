"""A run that ends after a concurrent run of the same payout writes paid rows as `unpaid`.

The first run is suspended, as with Ctrl-Z. A second run pays every row and exits 0. The first then
gets SIGHUP, as when its terminal is closed. The control ends the first run before the second starts.
"""

import signal

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import wait_until
from harness.workspace import collect_result

ROW_COUNT = 50_000
RESULTS_FILE = "payouts.january.results.csv"


def end_suspended_run(process):
    process.send_signal(signal.SIGHUP)
    process.send_signal(signal.SIGCONT)
    result = collect_result(process)
    if result.exit_code != 130:
        raise HarnessError(f"expected exit code 130, got {result.describe_outcome()}")


def test_payout_results_unpaid(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    network.write_payout_file("payouts.csv", [(1, recipient, "DEV0", "1base")] * ROW_COUNT)
    command = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payouts.csv"]
    command += ["--name", "january"]
    first_run = network.start_command(*command)
    wait_until(lambda: network.query_balance(1, recipient, "DEV0") > 0, 60, "the first credit")
    first_run.send_signal(signal.SIGSTOP)
    if IS_CONTROL:
        end_suspended_run(first_run)
    network.run_checked(*command)
    print(f"after the second run: {network.count_statuses(RESULTS_FILE)}")
    if not IS_CONTROL:
        end_suspended_run(first_run)
    counts = network.count_statuses(RESULTS_FILE)
    credit_count = network.query_balance(1, recipient, "DEV0")
    return credit_count == ROW_COUNT and "unpaid" not in counts, (
        f"expected no `unpaid` row with {credit_count} of {ROW_COUNT} rows credited, got {counts}"
    )


run_test(test_payout_results_unpaid, Devnet)
