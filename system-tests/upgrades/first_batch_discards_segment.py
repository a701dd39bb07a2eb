"""P1, REP-6 (a variant of L9): one flipped bit in a segment's obsolete first batch discards all synced batches after it.

The segment is the first after an upgrade from release 0.2.0, so no earlier one has the salt.
The bit is flipped on two replicas, and the third was stopped for the last credit. With --control the bit is in the second batch.
"""

import signal

from harness.api import split_result
from harness.damage import RECORD_HEADER_BYTES, flip_bit, read_record
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.workspace import get_released_binary

PADDING_TAG = 3


def find_first_batch_end(path):
    """Returns None if the segment has no valid batch."""
    try:
        contents = path.read_bytes()
    except FileNotFoundError:
        return None
    offset = 0
    while payload := read_record(path, contents, offset):
        offset += RECORD_HEADER_BYTES + len(payload)
        if payload[0] == PADDING_TAG:
            return offset
    return None


def list_segments(node):
    return [path for path in sorted(node.data_directory.glob("log/*.log")) if find_first_batch_end(path)]


def test_first_batch(network: Deployment) -> Verdict:
    current_binary = network.binary
    network.binary = get_released_binary("0.2.0")
    network.generate(initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    for node in network.list_nodes():
        node.stop(signal.SIGTERM)
    network.binary = current_binary
    for node in network.list_nodes():
        node.start()
    network.wait_until_ready()
    *damaged_replicas, lagging_replica = network.wait_for_leader("chain-0")
    network.submit_operation(network.sign_random_withdrawal(0))
    lagging_replica.stop()
    claim = network.settle_random_transfer(1)
    for node in damaged_replicas:
        node.stop()
    for node in damaged_replicas:
        segments = list_segments(node)
        if len(segments) != 1:
            raise HarnessError("the log has continued in another segment")
        flip_bit(segments[0], (find_first_batch_end(segments[0]) if IS_CONTROL else 0) + 10)
        log(f"{node.name}: flipped a bit in {segments[0].name}")
    for node in [*damaged_replicas, lagging_replica]:
        node.start()
    response, error = split_result(network.call_until_final("IsClaimed", claim, 15))
    has_held = bool(response and response["claimed"])
    return (
        has_held,
        f"expected the acknowledged credit after the restart; got {'it' if has_held else error or response}",
    )


run_test(test_first_batch, Deployment)
