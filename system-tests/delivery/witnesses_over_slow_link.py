"""BRF-2, API-13: after one burst, a chain with a slow link to the checkers certifies almost nothing, and keeps that link full.

Default settings, and no node stops. The traffic to the checkers shares RATE_MBIT, as on a member's uplink to the hub. The chain
gets BATCH_COUNT batches of withdrawals, half a second apart, which nobody repeats. With --control each batch waits for the
receipts of the previous one.
"""

import base64
import os
import threading
import time

from harness.api import call_api, split_result
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.slow_links import count_limited_bytes, limit_bandwidth, remove_bandwidth_limit
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until

RATE_MBIT = float(os.environ.get("RATE_MBIT", 8))
BATCH_COUNT = int(os.environ.get("BATCH_COUNT", 5))
WITHDRAWAL_COUNT = int(os.environ.get("WITHDRAWAL_COUNT", 40))
STOPPED_CHECKER_COUNT = int(os.environ.get("STOPPED_CHECKER_COUNT", 0))
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 120))


def sign_batch(network: Deployment):
    operations = [network.sign_random_withdrawal(0, 1000, MANUAL).encode() for _ in range(WITHDRAWAL_COUNT)]
    return {"operations": [{"encoded": base64.b64encode(it).decode()} for it in operations], "encodedOnly": True}


def fetch_lag_seconds(network: Deployment):
    return int(network.call_until_final("GetNetworkStatus", {})["chains"][0]["lagMs"]) // 1000


def test_witnesses(network: Deployment) -> Verdict:
    network.generate(initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    batches, sequencer = [sign_batch(network) for _ in range(BATCH_COUNT)], network.wait_for_leader("chain-0")[0]
    checkers = [node for node in network.list_nodes() if node.name.startswith("checker")]
    for node in checkers[:STOPPED_CHECKER_COUNT]:
        node.stop()
    limit_bandwidth(checkers, RATE_MBIT, is_shared=True)
    start_time = time.monotonic()
    for batch in batches:
        thread = threading.Thread(target=call_api, args=(sequencer.public_address, "SubmitBatch", batch), daemon=True)
        thread.start()
        thread.join(None if IS_CONTROL else 0.5)
    operation, receipt = network.sign_random_withdrawal(0), None
    while not receipt and time.monotonic() < start_time + TIMEOUT_SECONDS:
        receipt, error = split_result(network.submit_operation(operation, 5))
        exit_count = network.call_until_final("GetNetworkStatus", {})["chains"][0]["totalExits"]
        log(
            f"{count_limited_bytes() / 1e6:.0f} MB sent, {exit_count} exits certified, lag {fetch_lag_seconds(network)} s; {error}"
        )
    details = f"{time.monotonic() - start_time:.0f} s and {count_limited_bytes() / 1e6:.0f} MB, with a lag of {fetch_lag_seconds(network)} s"
    remove_bandwidth_limit()
    log(f"without the limit the chain settles: {bool(poll_until(lambda: fetch_lag_seconds(network) < 4, 15, 0.05))}")
    return (
        bool(receipt),
        f"expected a receipt for a small withdrawal after the burst; got {'it' if receipt else 'none'} after {details}",
    )


run_test(test_witnesses, Deployment)
