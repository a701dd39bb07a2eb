"""ISO-1, ISO-4: one client takes all of its chain's exit quota, so another client's withdrawal never executes.

Chain 0 has a quota of 500 exits a second and a burst of 2,000. A client at 127.0.0.9 keeps 16 withdrawals of 10 base
units in flight. Another client resends one withdrawal of 200 outputs. With --control, the first client sends nothing.
"""

import os
import threading
from collections import Counter

from harness.api import encode_operation
from harness.connection import ClientConnection
from harness.devnet import Devnet
from harness.protocol import LOCAL, MANUAL, Output, Wallet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import measure_wait, wait_until

EXITS_PER_SECOND, BURST_SECONDS = 500, 4
FLOOD_THREAD_COUNT, FLOOD_OUTPUT_COUNT = 16, 10
OUTPUT_COUNT, TIMEOUT_SECONDS = 200, 20


def test_exit_quota(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    network.run_checked(
        "operator", "set-quota", 0, "--exits-per-second", EXITS_PER_SECOND, "--burst-seconds", BURST_SECONDS
    )
    flooder = Wallet(os.urandom(32))
    network.withdraw(0, [Output(0, flooder.address, "0:0", 100_000, LOCAL)])
    flood_outputs = (Output(1, flooder.address, "0:0", 1, MANUAL),) * FLOOD_OUTPUT_COUNT
    stop_event, flood_results = threading.Event(), []

    def send_flood():
        connection = ClientConnection(network.get_node("gateway-1"), "127.0.0.9")
        while not stop_event.is_set():
            request = encode_operation(network.sign_operation(flooder, 0, flood_outputs, lifetime_ms=300_000))
            outcome = connection.submit(request)
            flood_results.append(outcome == "a receipt")

    threads = [threading.Thread(target=send_flood, daemon=True) for _ in range(0 if IS_CONTROL else FLOOD_THREAD_COUNT)]
    for thread in threads:
        thread.start()
    wait_until(lambda: IS_CONTROL or flood_results.count(False) > 20, 30, "the flood has used up the burst", 0.1)
    operation = encode_operation(
        network.sign_operation(
            network.wallets[0], 0, [Output(1, network.wallets[0].address, "0:0", 1)] * OUTPUT_COUNT, lifetime_ms=300_000
        )
    )
    outcomes, first_index = Counter(), len(flood_results)

    def submit_withdrawal():
        outcome = network.call("Submit", operation).get("error", {}).get("code", "receipt")
        outcomes[outcome] += 1
        return outcome == "receipt"

    seconds = measure_wait(submit_withdrawal, TIMEOUT_SECONDS)
    stop_event.set()
    for thread in threads:
        thread.join()
    flood_exit_count = FLOOD_OUTPUT_COUNT * sum(flood_results[first_index:])
    log(f"outcomes: {dict(outcomes)}")
    if seconds is None and not outcomes["QUOTA_EXCEEDED"]:
        raise HarnessError(f"the withdrawal failed for another cause: {dict(outcomes)}")
    result = (
        f"{outcomes['QUOTA_EXCEEDED']} QUOTA_EXCEEDED and no receipt"
        if seconds is None
        else f"a receipt after {seconds:.1f} s"
    )
    return seconds is not None, (
        f"expected a receipt for {OUTPUT_COUNT} outputs within {TIMEOUT_SECONDS} s; got {result}, "
        f"while the other client made {flood_exit_count} exits"
    )


run_test(test_exit_quota, Devnet)
