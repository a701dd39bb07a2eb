"""REC-4, P5: a log entry with a valid checksum and an impossible command crashes `deploy backup`.

The script rewrites one applied entry on each replica of chain 0, as a member that lies would send it. `--restart`
restarts those replicas instead of making a backup. With --control no entry is rewritten.
"""

import struct
import subprocess
import sys

from harness.damage import RECORD_HEADER_BYTES, compute_checksum, read_record
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.node import Node
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import wait_until

ENTRY_TAG = 1
COMMAND_OFFSET = 39
MIN_ENTRY_BYTES = 3000
SETTINGS = "[settings.chain.replication]\nflush_interval_bytes = 1000000000\n"


def rewrite_first_large_entry(node: Node) -> None:
    for path in sorted(node.data_directory.glob("log/*.log")):
        contents, offset = path.read_bytes(), 0
        while payload := read_record(path, contents, offset):
            length = len(payload)
            if payload[0] == ENTRY_TAG and length > MIN_ENTRY_BYTES:
                payload = payload[:COMMAND_OFFSET].ljust(length, b"\x7f")
                with path.open("r+b") as file:
                    file.seek(offset)
                    file.write(struct.pack("<II", length, compute_checksum(path, payload)) + payload)
                return
            offset += RECORD_HEADER_BYTES + length
    raise HarnessError(f"the log of {node.name} has no large entry")


def test_impossible_command(network: Deployment) -> Verdict:
    network.generate(chain_count=2, settings=SETTINGS, initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    replicas = network.list_replicas("chain-0")
    # The later entries evict the first from each replica's cache.
    for _ in range(20):
        if error := network.submit_operation(network.sign_random_withdrawal(0, 1000, MANUAL), 60).get("error"):
            raise HarnessError(f"a withdrawal failed: {error}")

    def list_indexes() -> list[float]:
        return [node.fetch_metrics().get("raft_applied_index", 0) for node in replicas]

    last_index = wait_until(lambda: max(list_indexes()), 60, "the leader's metrics")
    wait_until(lambda: min(list_indexes()) >= last_index, 60, "the followers")
    for node in replicas:
        if "--restart" in sys.argv:
            node.stop()
        if not IS_CONTROL:
            rewrite_first_large_entry(node)
    if "--restart" in sys.argv:
        for node in replicas:
            node.start()

        def count_exits() -> int:
            return sum(node.process.poll() is not None for node in replicas)

        wait_until(lambda: count_exits() or all(node.is_ready() for node in replicas), 120, "an exit or a leader")
        exit_count = count_exits()
        return exit_count == 0, f"expected three running replicas; got {exit_count} exits"
    arguments = [network.binary, "deploy", "backup", "--output-directory", "backup"]
    result = subprocess.run(arguments, cwd=network.directory, capture_output=True, text=True, timeout=300)
    outcome = f"exit code {result.returncode}: {result.stdout[-300:]!r}"
    has_held = result.returncode == (0 if IS_CONTROL else 8) and (network.directory / "backup/chain-1.backup").exists()
    return has_held, f"expected a backup of the other chain; got {outcome}"


run_test(test_impossible_command, Deployment)
