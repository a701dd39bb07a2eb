"""REP-6: after a gap repair, one flipped bit in a different entry on each replica stops the group for good.

The repair rewrites the whole log as one batch. Damage in that batch discards all its later entries, and its earlier
entries truncate the intact copies in the old segment. With --control the second damage is in batches after the repair.
"""

import struct

from harness.damage import RECORD_HEADER_BYTES, flip_bit, read_record
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until

BLOCK_BYTES = 4096
ENTRY_TAG = 1
SETTINGS = "[settings.chain.replication]\nlazy_follower_interval_ms = 0\n"


def locate_entries(node):
    """Maps each log index to the path and offset of its newest valid record."""
    locations = {}
    for path in sorted(node.data_directory.glob("log/*.log")):
        contents, offset = path.read_bytes(), 0
        while offset < len(contents):
            if not (payload := read_record(path, contents, offset)):
                offset += BLOCK_BYTES - offset % BLOCK_BYTES
                continue
            if payload[0] == ENTRY_TAG and payload[1]:
                locations[struct.unpack_from("<Q", payload, 10)[0] + 1] = (path, offset)
            offset += RECORD_HEADER_BYTES + len(payload)
    return locations


def submit_withdrawals(network: Deployment):
    for _ in range(30):
        network.submit_operation(network.sign_random_withdrawal(0))


def restart_with_gaps(replicas, first_index=None):
    """Corrupts every sixth entry from `first_index` on, one on each replica. By default these are recent entries."""
    for node in replicas:
        node.stop()
    first_index = first_index or min(max(locate_entries(node)) for node in replicas) - 24
    for number, node in enumerate(replicas):
        path, offset = locate_entries(node)[first_index + 6 * number]
        flip_bit(path, offset + RECORD_HEADER_BYTES + 2)
        log(f"{node.name}: flipped a bit of entry {first_index + 6 * number} in {path.name}")
    for node in replicas:
        node.start()
    return first_index


def test_rewritten_log(network: Deployment) -> Verdict:
    network.generate(chain_count=2, settings=SETTINGS, initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    replicas = network.list_replicas("chain-0")
    submit_withdrawals(network)
    first_index = restart_with_gaps(replicas)
    network.wait_until_ready()
    submit_withdrawals(network)
    restart_with_gaps(replicas, None if IS_CONTROL else first_index + 3)
    has_held = bool(poll_until(lambda: all(node.is_ready() for node in replicas), 45, 0.05))
    log(f"/readyz {[node.fetch_readiness() for node in replicas]}")
    return has_held, f"expected three ready replicas; got the roles {[node.fetch_role() for node in replicas]}"


run_test(test_rewritten_log, Deployment)
