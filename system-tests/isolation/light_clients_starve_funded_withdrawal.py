"""ISO-1: light clients' exits make a funded reservation expire shortly before the bucket covers it, in every turn.

Chain 0 has a quota of 250 exits a second and a burst of 500. 40 light clients together make 238 a second, and a busy one sends
250 a second. A funded withdrawal of 500 outputs is resent twice a second; an equal share of 42 clients covers it in 84 s.
With --control, there are no light clients.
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

DURATION_SECONDS, LARGE_START_SECONDS, LIGHT_CLIENT_COUNT = 200, 5, 40
LARGE_OUTPUT_COUNT = int(os.environ.get("LARGE_OUTPUT_COUNT", 500))
LIGHT_EXITS_PER_SECOND = int(os.environ.get("LIGHT_EXITS_PER_SECOND", 238))


def test_exit_quota(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 250, "--burst-seconds", 2)
    wallet = Wallet(os.urandom(32))
    network.withdraw(0, [Output(0, wallet.address, "0:0", 1_000_000, LOCAL)])
    start_time, has_large_receipt = time.monotonic() + 2, threading.Event()

    def send_withdrawals(source_address, output_count, interval_seconds, delay_seconds, results):
        connection = ClientConnection(network.get_node("gateway-0"), source_address)
        next_time = start_time + delay_seconds
        outputs = (Output(1, wallet.address, "0:0", 1, MANUAL),) * output_count
        while next_time < start_time + DURATION_SECONDS and not has_large_receipt.is_set():
            time.sleep(max(0, next_time - time.monotonic()))
            request = encode_operation(network.sign_operation(wallet, 0, outputs, lifetime_ms=300_000))
            outcome = connection.submit(request)
            results.append((time.monotonic() - start_time - delay_seconds, outcome))
            if outcome == "a receipt" and output_count == LARGE_OUTPUT_COUNT:
                has_large_receipt.set()
            next_time += interval_seconds

    clients: list[tuple] = [("large", LARGE_OUTPUT_COUNT, 0.5, LARGE_START_SECONDS), ("busy", 50, 0.2, 0)]
    interval_seconds = LIGHT_CLIENT_COUNT * 5 / LIGHT_EXITS_PER_SECOND
    for index in range(0 if IS_CONTROL else LIGHT_CLIENT_COUNT):
        clients.append(("light", 5, interval_seconds, index * interval_seconds / LIGHT_CLIENT_COUNT))
    results, threads = {name: [] for name, *_ in clients}, []
    for index, (name, *arguments) in enumerate(clients, 1):
        threads.append(threading.Thread(target=send_withdrawals, args=(f"10.9.0.{index}", *arguments, results[name])))
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    log({name: dict(Counter(outcome for _, outcome in items)) for name, items in results.items()})
    log(
        "seconds with receipts of the busy client:",
        sorted({int(at) for at, outcome in results["busy"] if outcome == "a receipt"}),
    )
    wait_seconds = next((round(at) for at, outcome in results["large"] if outcome == "a receipt"), None)
    return wait_seconds is not None, (
        f"expected the large withdrawal's receipt within {DURATION_SECONDS - LARGE_START_SECONDS} s; got one after {wait_seconds} s"
    )


run_test(test_exit_quota, Devnet)
