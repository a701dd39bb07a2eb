"""API-18, BRF-2: at the 10 s cadence, one SubmitBatch within the limits waits 10 s for each 1,000 operations.

An idle, healthy chain gets 5,000 independent withdrawals. With --control it gets 1,000.
"""

import time
from collections import Counter

from harness.api import describe_outcome, encode_operation
from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

MAX_WAIT_SECONDS = 16
OPERATION_COUNT = 1000 if IS_CONTROL else 5000


def test_large_batch(network: Deployment) -> Verdict:
    network.create(settings='[settings.chain]\nepoch_cadence = "fixed"\n')
    network.pinned_gateway = network.gateways[0]
    network.submit_batch([network.sign_withdrawal(0, 1, 1)])
    operations = [encode_operation(network.sign_withdrawal(0, 1, 1)) for _ in range(OPERATION_COUNT)]
    start_time = time.monotonic()
    response = network.call("SubmitBatch", {"operations": operations, "encodedOnly": True}, timeout_seconds=90)
    duration = time.monotonic() - start_time
    outcomes = Counter(map(describe_outcome, response["results"]))
    holds = duration <= MAX_WAIT_SECONDS + 2
    return holds, f"expected an answer within {MAX_WAIT_SECONDS} s; got {dict(outcomes)} after {duration:.0f} s"


run_test(test_large_batch, Deployment)
