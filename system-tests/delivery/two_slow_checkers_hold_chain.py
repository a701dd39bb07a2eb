"""BRF-2: a witness that is in transit to two slow checkers is never sent to the third, whose link is fast.

The links to the sequencer's first two checkers carry RATE_MBIT each. With --control only the first is slow.
"""

import base64
import os
import threading
import time

from harness.api import call_api, split_result
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.slow_links import limit_bandwidth
from harness.verdict import IS_CONTROL, Verdict, log

RATE_MBIT = float(os.environ.get("RATE_MBIT", 0.8))
BATCH_COUNT = 4
WITHDRAWAL_COUNT = 40
EPOCH_SECONDS = 10
TIMEOUT_SECONDS = 90


def sign_batch(network: Deployment):
    operations = [network.sign_random_withdrawal(0, 1000, MANUAL).encode() for _ in range(WITHDRAWAL_COUNT)]
    return {"operations": [{"encoded": base64.b64encode(it).decode()} for it in operations], "encodedOnly": True}


def test_slow_checkers(network: Deployment) -> Verdict:
    network.generate(
        chain_count=2, settings="checker_count = 3", initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER
    )
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    sequencer = network.wait_for_leader("chain-0")[0]
    checkers = [network.get_node(f"checker-{index}") for index in range(3)]
    checkers.sort(key=lambda node: node.host != sequencer.host)
    batches = [sign_batch(network) for _ in range(BATCH_COUNT)]
    network.submit_operation(network.sign_random_withdrawal(0))
    limit_bandwidth(checkers[: 1 if IS_CONTROL else 2], RATE_MBIT)
    start_time = time.monotonic()
    for batch in batches:
        arguments = (sequencer.public_address, "SubmitBatch", batch)
        threading.Thread(target=call_api, args=arguments, daemon=True).start()
    time.sleep(1)
    response, error = split_result(network.submit_operation(network.sign_random_withdrawal(0), TIMEOUT_SECONDS))
    delay_seconds = time.monotonic() - start_time
    log(f"the last error: {error}; the same sequencer: {network.find_leader('chain-0') is sequencer}")
    has_held = bool(response) and delay_seconds < EPOCH_SECONDS
    return has_held, f"expected a receipt within {EPOCH_SECONDS} s; got a delay of {delay_seconds:.1f} s"


run_test(test_slow_checkers, Deployment)
