"""P1, REP-6: the faults of L9 on two replicas of the aggregator, while the third lacks the last certificate.

--fault=unused makes an unused sector unreadable. --fault=garbled overwrites the block after the last record.
--fault=flipped flips a bit in a different early batch of each. --fault=transient makes the sector of the last record
unreadable until the start has met it. --group=chain-0 selects a chain. With --control there is no fault.
"""

import argparse
import os
from pathlib import Path

from harness.api import split_result
from harness.damage import flip_bit
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.faulty_disk import FaultyDisk
from harness.node import Node
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import wait_until

BLOCK_BYTES = 4096

parser = argparse.ArgumentParser()
parser.add_argument("--fault", choices=["unused", "garbled", "flipped", "transient"], required=True)
parser.add_argument("--group", default="aggregator")
ARGUMENTS, _ = parser.parse_known_args()


def find_log_end(node: Node) -> tuple[Path, int]:
    """No segment has been recycled yet, so only records are nonzero."""
    lengths = [(path, len(path.read_bytes().rstrip(b"\0"))) for path in node.data_directory.glob("log/*.log")]
    path, length = max(it for it in lengths if it[1])
    return path, length + -length % BLOCK_BYTES


def inject_fault(node: Node, disk: FaultyDisk, index: int) -> None:
    path, end_offset = find_log_end(node)
    if ARGUMENTS.fault == "unused":
        disk.add_bad_sector(path, path.stat().st_size - BLOCK_BYTES)
    elif ARGUMENTS.fault == "transient":
        disk.add_bad_sector(path, end_offset - BLOCK_BYTES)
    elif ARGUMENTS.fault == "flipped":
        flip_bit(min(node.data_directory.glob("log/*.log")), (6 + 6 * index) * BLOCK_BYTES + 10)
    else:
        with path.open("r+b") as file:
            file.seek(end_offset)
            file.write(os.urandom(BLOCK_BYTES))


def test_log_fault(network: Deployment) -> Verdict:
    network.generate(initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    *damaged_replicas, lagging_replica = network.list_replicas(ARGUMENTS.group)
    disks = {}
    for node in damaged_replicas:
        disks[node] = FaultyDisk(node.state_directory)
        network.cleanups.append(disks[node].close)
    network.start(is_supervised=False)
    network.wait_until_ready()
    lagging_replica.stop()
    for _ in range(8):
        claim = network.settle_random_transfer(1)
    for node in disks:
        node.stop()
    for index, (node, disk) in enumerate(disks.items()):
        if not IS_CONTROL:
            inject_fault(node, disk, index)
        node.start()
        if ARGUMENTS.fault == "transient" and not IS_CONTROL:
            wait_until(lambda: "is unreadable" in node.read_log(), 10, "the read error")
            disk.clear_bad_sectors()
    lagging_replica.start()
    # A chain gets no further certificate from an aggregator that has lost its last one.
    errors = [network.submit_operation(network.sign_random_withdrawal(chain)).get("error") for chain in (0, 1)]
    response, error = split_result(network.call_until_final("IsClaimed", claim, 20))
    has_held = bool(response and response["claimed"]) and not any(errors)
    return (
        has_held,
        f"expected the credit and new receipts; got {'them' if has_held else [error or response, errors]}",
    )


run_test(test_log_fault, Deployment)
