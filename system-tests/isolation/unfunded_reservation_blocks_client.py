"""ISO-1: an unfunded client's quota reservation stops another client's withdrawals, although the quota is idle.

Chain 0 has a quota of 250 exits a second and a burst of 1,000. One client makes 100 exits a second, and another
2. A wallet without funds sends a withdrawal of 1,000 outputs twice a second. Its reservation is the whole bucket,
is never used, and is renewed by each refusal. With --control, the unfunded wallet sends nothing.
"""

import os
import threading
import time
from collections import Counter

from harness.api import encode_operation
from harness.connection import ClientConnection
from harness.devnet import Devnet
from harness.protocol import LOCAL, MANUAL, Output, Wallet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

DURATION_SECONDS, MAX_GAP_SECONDS = 70, 10


def test_exit_quota(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 250, "--burst-seconds", 4)
    funded_wallet = Wallet(os.urandom(32))
    network.withdraw(0, [Output(0, funded_wallet.address, "0:0", 1_000_000, LOCAL)])
    start_time = time.monotonic()
    end_time = start_time + DURATION_SECONDS

    def send_withdrawals(source_address, wallet, output_count, interval_seconds, results):
        connection = ClientConnection(network.get_node("gateway-0"), source_address)
        outputs = (Output(1, wallet.address, "0:0", 1, MANUAL),) * output_count
        while time.monotonic() < end_time:
            request = encode_operation(network.sign_operation(wallet, 0, outputs, lifetime_ms=300_000))
            outcome = connection.submit(request)
            results.append((time.monotonic(), outcome))
            time.sleep(interval_seconds)

    clients = {"busy": (funded_wallet, 50, 0.5), "light": (funded_wallet, 1, 0.43)}
    if not IS_CONTROL:
        clients["unfunded"] = (Wallet(os.urandom(32)), 1000, 0.5)
    results, threads = {name: [] for name in clients}, []
    for index, (name, arguments) in enumerate(clients.items(), 1):
        threads.append(threading.Thread(target=send_withdrawals, args=(f"10.9.0.{index}", *arguments, results[name])))
        threads[-1].start()
    for thread in threads:
        thread.join()
    log({name: dict(Counter(outcome for _, outcome in items)) for name, items in results.items()})
    times = [start_time, *(at for at, outcome in results["busy"] if outcome == "a receipt"), end_time]
    gap_seconds = max(later - earlier for earlier, later in zip(times, times[1:]))
    return gap_seconds <= MAX_GAP_SECONDS, (
        f"expected the busy client's receipts at most {MAX_GAP_SECONDS} s apart; got a gap of {gap_seconds:.1f} s"
    )


run_test(test_exit_quota, Devnet)
