"""ISO-1: a reservation that is used on time gives the reservations behind it a deadline, so they lose their turn.

Chain 0 has a quota of 100 exits a second and a burst of 1,000. Five funded clients retry twice a second or more, with
withdrawals of 50, 800 and three times 1,000 outputs. An equal share covers 1,000 in 50 s. With --control the burst is 2,000,
so no reservation fills the bucket.
"""

import os
import threading
import time

from harness.api import encode_operation
from harness.connection import ClientConnection
from harness.devnet import Devnet
from harness.protocol import LOCAL, MANUAL, Output, Wallet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

DURATION_SECONDS, MAX_GAP_SECONDS = 170, 90
OUTPUT_COUNTS = (1000, 50, 1000, 1000, 800)


def test_exit_quota(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    burst_seconds = 20 if IS_CONTROL else 10
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 100, "--burst-seconds", burst_seconds)
    wallet = Wallet(os.urandom(32))
    network.withdraw(0, [Output(0, wallet.address, "0:0", 1_000_000, LOCAL)])
    start_time = time.monotonic()

    def send_withdrawals(source_address, output_count, receipt_times):
        connection = ClientConnection(network.get_node("gateway-0"), source_address, 30)
        outputs = (Output(1, wallet.address, "0:0", 1, MANUAL),) * output_count
        request, refusal_count = None, 0
        while time.monotonic() - start_time < DURATION_SECONDS:
            if request is None:
                request = encode_operation(network.sign_operation(wallet, 0, outputs, lifetime_ms=300_000))
            outcome = connection.submit(request)
            if outcome == "a receipt":
                receipt_times.append(round(time.monotonic() - start_time))
                request = None
            else:
                refusal_count += outcome == "QUOTA_EXCEEDED"
                time.sleep(0.1 if output_count == 50 else 0.5)
        log(f"{output_count} outputs: {refusal_count} refusals, {len(receipt_times)} receipts, at {receipt_times[:12]}")

    results, threads = [[] for _ in OUTPUT_COUNTS], []
    for index, arguments in enumerate(zip(OUTPUT_COUNTS, results), 1):
        threads.append(threading.Thread(target=send_withdrawals, args=(f"10.9.0.{index}", *arguments)))
        threads[-1].start()
        time.sleep(2)
    for thread in threads:
        thread.join()
    gaps = [max(later - earlier for earlier, later in zip([0, *it], [*it, DURATION_SECONDS])) for it in results]
    return max(gaps) <= MAX_GAP_SECONDS, (
        f"expected each client's receipts at most {MAX_GAP_SECONDS} s apart; got {gaps}"
    )


run_test(test_exit_quota, Devnet)
