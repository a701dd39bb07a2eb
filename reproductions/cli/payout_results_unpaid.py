"""A run that ends after a concurrent run of the same payout writes paid rows as `unpaid`.

The first run is suspended, as with Ctrl-Z. A second run pays every row and exits 0. The first then
gets SIGHUP, as when its terminal is closed. The control ends the first run before the second starts.
"""

import signal

from devnet import ALICE_KEY, Devnet, HarnessError, collect_result, run_main, wait_until

ROW_COUNT = 50_000
RESULTS_FILE = "payouts.january.results.csv"


def end_suspended_run(process):
    process.send_signal(signal.SIGHUP)
    process.send_signal(signal.SIGCONT)
    result = collect_result(process)
    if result.exit_code != 130:
        raise HarnessError(f"expected exit code 130, got {result.describe_outcome()}")


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        devnet.write_payout_file("payouts.csv", [(1, recipient, "DEV0", "1base")] * ROW_COUNT)
        command = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payouts.csv"]
        command += ["--name", "january"]
        first_run = devnet.start_command(*command)
        wait_until(lambda: devnet.get_balance(1, recipient, "DEV0") > 0, "the first credit")
        first_run.send_signal(signal.SIGSTOP)
        if is_control:
            end_suspended_run(first_run)
        devnet.run_checked(*command)
        print(f"after the second run: {devnet.count_statuses(RESULTS_FILE)}")
        if not is_control:
            end_suspended_run(first_run)
        counts = devnet.count_statuses(RESULTS_FILE)
        credit_count = devnet.get_balance(1, recipient, "DEV0")
        return credit_count == ROW_COUNT and "unpaid" not in counts, (
            f"expected no `unpaid` row with {credit_count} of {ROW_COUNT} rows credited, got {counts}"
        )


run_main(run_test, __doc__)
