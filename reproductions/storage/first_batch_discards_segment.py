"""P1, REP-6 (a variant of L9): one flipped bit in a segment's obsolete first batch discards all synced batches after it.

The segment is the first after an upgrade from the release in BUTTONWOOD_PREVIOUS_BINARY_DIRECTORY, so no earlier one has the salt.
The bit is flipped on two replicas, and the third was stopped for the last credit. With --control the bit is in the second batch.
"""

import os
import signal
import struct
import zlib
from pathlib import Path

import harness
from harness import IS_CONTROL, Cluster, HarnessError, flip_bit, log, run_test, wait_until

PADDING_TAG = 3


def find_first_batch_end(path):
    """Returns None if the segment has no valid batch."""
    try:
        contents = path.read_bytes()
    except FileNotFoundError:
        return None
    offset, seed = 0, zlib.crc32(struct.pack("<Q", int(path.stem)))
    while offset + 8 < len(contents):
        length, checksum = struct.unpack_from("<II", contents, offset)
        payload = contents[offset + 8 : offset + 8 + length]
        if length == 0 or zlib.crc32(payload, seed) != checksum:
            return None
        offset += 8 + length
        if payload[0] == PADDING_TAG:
            return offset
    return None


def list_segments(node):
    return [path for path in sorted(node.data_directory.glob("log/*.log")) if find_first_batch_end(path)]


def test_first_batch():
    current_binary = harness.BINARY
    harness.BINARY = str(Path(os.environ["BUTTONWOOD_PREVIOUS_BINARY_DIRECTORY"]) / "buttonwood")
    with Cluster() as cluster:
        cluster.start()
        for node in cluster.nodes.values():
            node.stop(signal.SIGTERM)
        harness.BINARY = current_binary
        for node in cluster.nodes.values():
            node.start()
        cluster.wait_until_ready()
        *damaged_replicas, lagging_replica = cluster.wait_for_leader("chain-0")
        cluster.submit_operation(cluster.sign_withdrawal(0))
        lagging_replica.stop()
        exit_ = cluster.submit_operation(cluster.sign_withdrawal(1))[0]["receipt"]["exits"][0]
        claim = {name: exit_[name] for name in ("destination", "source", "position")}
        wait_until(lambda: (cluster.call("IsClaimed", claim)[0] or {}).get("claimed"), 10, "the credit")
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
        response, error = cluster.call_until_final("IsClaimed", claim, 15)
        has_held = bool(response and response["claimed"])
        return (
            has_held,
            f"expected the acknowledged credit after the restart; got {'it' if has_held else error or response}",
        )


run_test(test_first_batch)
