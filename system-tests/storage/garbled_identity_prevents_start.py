"""REP-6 (a variant of H11): a replica whose `identity` is overwritten with arbitrary bytes of the same length never starts.

With --control it is overwritten with zeros.
"""

import random

from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import poll_until


def test_garbled_identity(network: Deployment) -> Verdict:
    network.generate(initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    node = network.wait_for_leader("chain-0")[2]
    node.stop()
    path = node.data_directory / "identity"
    length = path.stat().st_size
    path.write_bytes(bytes(length) if IS_CONTROL else random.Random(1).randbytes(length))
    node.start()
    is_ready = bool(poll_until(node.is_ready, 10, 0.05))
    outcome = "a ready replica" if is_ready else node.read_log().splitlines()[-1]
    return is_ready, f"expected the replica to rewrite its identity and start; got {outcome}"


run_test(test_garbled_identity, Deployment)
