"""BRF-2: a witness that is in transit to two slow checkers is never sent to the third, whose link is fast.

The links to the sequencer's first two checkers carry RATE_MBIT each. With --control only the first is slow.
It needs root, and a network namespace of its own.
"""

import base64
import os
import threading
import time

from checks import limit_bandwidth
from harness import IS_CONTROL, Cluster, call_api, log, run_test
from protocol import MANUAL

RATE_MBIT = float(os.environ.get("RATE_MBIT", 0.8))
BATCH_COUNT = 4
WITHDRAWAL_COUNT = 40
EPOCH_SECONDS = 10
TIMEOUT_SECONDS = 90


def sign_batch(cluster):
    operations = [cluster.sign_withdrawal(0, 1000, MANUAL).encode() for _ in range(WITHDRAWAL_COUNT)]
    return {"operations": [{"encoded": base64.b64encode(it).decode()} for it in operations], "encodedOnly": True}


def test_slow_checkers():
    with Cluster(2, "checker_count = 3") as cluster:
        cluster.start()
        sequencer = cluster.wait_for_leader("chain-0")[0]
        checkers = [cluster.nodes[f"checker-{index}"] for index in range(3)]
        checkers.sort(key=lambda node: node.host != sequencer.host)
        batches = [sign_batch(cluster) for _ in range(BATCH_COUNT)]
        cluster.submit_operation(cluster.sign_withdrawal(0))
        limit_bandwidth(checkers[: 1 if IS_CONTROL else 2], RATE_MBIT)
        start_time = time.monotonic()
        for batch in batches:
            arguments = (sequencer.public_address, "SubmitBatch", batch)
            threading.Thread(target=call_api, args=arguments, daemon=True).start()
        time.sleep(1)
        response, error = cluster.submit_operation(cluster.sign_withdrawal(0), TIMEOUT_SECONDS)
        delay_seconds = time.monotonic() - start_time
        log(f"the last error: {error}; the same sequencer: {cluster.find_leader('chain-0') is sequencer}")
        has_held = bool(response) and delay_seconds < EPOCH_SECONDS
        return has_held, f"expected a receipt within {EPOCH_SECONDS} s; got a delay of {delay_seconds:.1f} s"


run_test(test_slow_checkers)
