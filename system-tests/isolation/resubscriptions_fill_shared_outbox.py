"""P5, ISO-1: a stalled chain's resubscriptions fill the outbox that a source's other destinations share.

This is resubscriptions_delay_other_chain.py with one relayer, whose `max_source_bytes_per_second` is 1 MiB. A few policy
updates a second then fill the outbox, and that setting determines the delay instead of the machine's speed.
The exits to the paused chain 2 need under a third of that rate. With --control, the policy is not set.
"""

import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.devnet import Devnet
from harness.protocol import Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

OUTPUT_COUNT, WITHDRAWAL_INTERVAL_SECONDS, UPDATE_INTERVAL_SECONDS = 1000, 0.3, 0.02
LOAD_SECONDS, MAX_DELAY_SECONDS = 60, 4
RECIPIENT = format_address(bytes([1]) * 20)


def test_resubscriptions(network: Devnet) -> Verdict:
    network.create_unsupervised(3, {"relayer": f"\n[relayer]\nmax_source_bytes_per_second = {1 << 20}\n"})
    network.signal_nodes(network.list_nodes("relayer")[1:], signal.SIGKILL)
    network.run_checked("operator", "pause-chain", 2)
    stop_event, deadline = threading.Event(), time.monotonic() + LOAD_SECONDS

    def send_exits():
        while not stop_event.wait(WITHDRAWAL_INTERVAL_SECONDS):
            network.withdraw(1, [Output(2, network.wallets[0].address, "1:0", 1)] * OUTPUT_COUNT)

    def update_policies():
        versions, update_count = itertools.count(1), 0
        while not IS_CONTROL and not stop_event.wait(UPDATE_INTERVAL_SECONDS):
            response = network.call("SetClaimPolicy", network.sign_policy(2, next(versions)))
            update_count += "error" not in response
        return update_count

    def find_delayed_transfer():
        """Sends one transfer at a time. Returns whether a read showed one uncredited after MAX_DELAY_SECONDS."""
        transfer_count, receipt_time = 0, -float("inf")
        while (requested_at := time.monotonic()) < deadline:
            balance = network.try_get_balance(0, RECIPIENT, "1:0")
            if balance == transfer_count:
                network.withdraw(1, [Output(0, RECIPIENT, "1:0", 1)])
                transfer_count, receipt_time = transfer_count + 1, time.monotonic()
            elif balance is not None and requested_at - receipt_time > MAX_DELAY_SECONDS:
                return True
            time.sleep(0.1)
        assert transfer_count > 1, "chain 0 credited no transfer"
        return False

    with ThreadPoolExecutor(2) as executor:
        withdrawals, updates = executor.submit(send_exits), executor.submit(update_policies)
        try:
            is_delayed = find_delayed_transfer()
        finally:
            stop_event.set()
    withdrawals.result()
    log(updates.result(), "policy updates")
    outcome = "an exit that was still uncredited" if is_delayed else "no longer delay"
    return not is_delayed, (
        f"expected chain 0 to credit each exit of chain 1 within {MAX_DELAY_SECONDS} s; got {outcome}"
    )


run_test(test_resubscriptions, Devnet)
