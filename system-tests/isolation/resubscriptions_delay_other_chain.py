"""P5, ISO-1: a stalled chain that keeps resubscribing delays a source's transfers to another chain.

Chain 2 is paused, and chain 1 sends it 12,000 exits a second, within its quota. Chain 2's token authority keeps setting
the same policy, and each version renews that chain's subscription. The test measures single transfers from chain 1 to
chain 0. With --control, the policy is not set.
"""

import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.devnet import Devnet
from harness.protocol import Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

WITHDRAWALS_PER_SECOND, OUTPUT_COUNT = 12, 1000
UPDATES_PER_SECOND, TRANSFERS_PER_SECOND = 80, 20
WARM_UP_SECONDS, LOAD_SECONDS = 6, 20
MAX_DELAY_SECONDS = 2.5


def repeat_action(action, rate_per_second, stop_event):
    """Calls `action` with 1, 2 and so on, and returns the number of calls."""
    started_at = time.monotonic()
    for count in itertools.count(1):
        action(count)
        if stop_event.wait(max(0, started_at + count / rate_per_second - time.monotonic())):
            return count


def test_resubscriptions(network: Devnet) -> Verdict:
    network.create_unsupervised(3)
    network.run_checked("operator", "pause-chain", 2)

    def set_policy(version):
        if not IS_CONTROL:
            response = network.call("SetClaimPolicy", network.sign_policy(2, version))
            assert "error" not in response, response

    def send_exits(_):
        network.withdraw(1, [Output(2, network.wallets[0].address, "1:0", 1)] * OUTPUT_COUNT)

    receipt_times = {}  # by recipient, of the transfers without a credit

    def send_transfer(_):
        recipient = format_address(os.urandom(20))
        network.withdraw(1, [Output(0, recipient, "1:0", 1)])
        receipt_times[recipient] = time.monotonic()

    def measure_delay():
        """Returns the seconds since the receipt of the oldest transfer without a credit."""
        for recipient, receipt_time in list(receipt_times.items()):
            requested_at = time.monotonic()
            balance = network.try_get_balance(0, recipient, "1:0")
            if balance != 1:
                return requested_at - receipt_time if balance == 0 else 0
            del receipt_times[recipient]
        return 0

    stop_event, max_delay_seconds = threading.Event(), 0
    with ThreadPoolExecutor(3) as executor:
        try:
            withdrawals = executor.submit(repeat_action, send_exits, WITHDRAWALS_PER_SECOND, stop_event)
            time.sleep(WARM_UP_SECONDS)
            updates = executor.submit(repeat_action, set_policy, UPDATES_PER_SECOND, stop_event)
            transfers = executor.submit(repeat_action, send_transfer, TRANSFERS_PER_SECOND, stop_event)
            deadline = time.monotonic() + LOAD_SECONDS
            while time.monotonic() < deadline:
                max_delay_seconds = max(max_delay_seconds, measure_delay())
                time.sleep(0.05)
        finally:
            stop_event.set()
    update_count = updates.result()
    log(f"{withdrawals.result()} withdrawals to chain 2, {0 if IS_CONTROL else update_count} policy updates")
    return max_delay_seconds <= MAX_DELAY_SECONDS, (
        f"expected chain 0 to credit each exit of chain 1 within {MAX_DELAY_SECONDS} s; "
        f"the slowest of {transfers.result()} waited at least {max_delay_seconds:.1f} s"
    )


run_test(test_resubscriptions, Devnet)
