"""ISO-1: other clients' exits extend an unfunded reservation's deadline, and a client within the quota waits for it.

Chain 0 has a quota of 250 exits a second and a burst of 1,000. One client makes 100 exits a second for 10 s, and then
10 a second. From then on 40 light clients together make 235 a second, so the quota covers every funded withdrawal. A
wallet without funds sends a withdrawal of 1,000 outputs twice a second. With --control, that wallet sends nothing.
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

DURATION_SECONDS, MAX_GAP_SECONDS, LIGHT_START_SECONDS, LIGHT_CLIENT_COUNT = 110, 15, 10, 40
LIGHT_EXITS_PER_SECOND = int(os.environ.get("LIGHT_EXITS_PER_SECOND", 235))


def test_exit_quota(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 250, "--burst-seconds", 4)
    funded_wallet = Wallet(os.urandom(32))
    network.withdraw(0, [Output(0, funded_wallet.address, "0:0", 1_000_000, LOCAL)])
    time.sleep(4)
    start_time = time.monotonic() + 1
    end_time = start_time + DURATION_SECONDS

    def send_withdrawals(source_address, wallet, get_output_count, interval_seconds, delay_seconds, results):
        connection = ClientConnection(network.get_node("gateway-0"), source_address)
        next_time = start_time + delay_seconds
        while next_time < end_time:
            time.sleep(max(0, next_time - time.monotonic()))
            outputs = (Output(1, wallet.address, "0:0", 1, MANUAL),) * get_output_count()
            request = encode_operation(network.sign_operation(wallet, 0, outputs, lifetime_ms=300_000))
            outcome = connection.submit(request)
            results.append((time.monotonic(), outcome))
            next_time += interval_seconds

    def get_busy_count():
        return 50 if time.monotonic() < start_time + 10 else 5

    clients: list[tuple] = [("busy", funded_wallet, get_busy_count, 0.5, 0)]
    interval_seconds = LIGHT_CLIENT_COUNT * 5 / LIGHT_EXITS_PER_SECOND
    for index in range(LIGHT_CLIENT_COUNT):
        delay_seconds = LIGHT_START_SECONDS + index * interval_seconds / LIGHT_CLIENT_COUNT
        clients.append(("light", funded_wallet, lambda: 5, interval_seconds, delay_seconds))
    if not IS_CONTROL:
        clients.append(("unfunded", Wallet(os.urandom(32)), lambda: 1000, 0.5, 0.01))
    results, threads = {name: [] for name, *_ in clients}, []
    for index, (name, *arguments) in enumerate(clients, 1):
        threads.append(threading.Thread(target=send_withdrawals, args=(f"10.9.0.{index}", *arguments, results[name])))
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    log({name: dict(Counter(outcome for _, outcome in items)) for name, items in results.items()})
    times = [start_time, *(at for at, outcome in results["busy"] if outcome == "a receipt"), end_time]
    gaps = [(round(earlier - start_time), round(later - earlier, 1)) for earlier, later in zip(times, times[1:])]
    log("gaps over 2 s (start, length):", [gap for gap in gaps if gap[1] > 2])
    gap_seconds = max(length for _, length in gaps)
    return gap_seconds <= MAX_GAP_SECONDS, (
        f"expected the busy client's receipts at most {MAX_GAP_SECONDS} s apart; got a gap of {gap_seconds:.1f} s"
    )


run_test(test_exit_quota, Devnet)
