"""REP-6, OPS-4: an empty file with a foreign name among the table files makes an intact state count as damaged.

A chain's replicas are stopped with SIGTERM. Each directory under their data directories gets an empty file STRAY_NAME, as
a file manager, a backup tool or an interrupted copy leaves one. They start again. With --control no file is added.
With --directory the entry is an empty directory, and only one follower gets it.
"""

import os
import signal
import sys
from pathlib import Path

from harness.api import build_transfer_request, split_result
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.loads import WithdrawalLoad
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until, wait_until

STRAY_NAME = os.environ.get("STRAY_NAME", ".keep")
IS_DIRECTORY = "--directory" in sys.argv


def test_stray_file(network: Deployment) -> Verdict:
    network.generate(initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    replicas = network.list_replicas("chain-0")
    load = WithdrawalLoad(network, chains=(0, 0), output_counts=(300,))
    wait_until(lambda: all(it.fetch_metrics().get("raft_flushed_index") for it in replicas), 60, "a flush")
    load.stop()
    operation, expected_receipt, _ = load.receipts[-1]
    nodes, stray_paths = network.wait_for_leader("chain-0")[2:] if IS_DIRECTORY else replicas, []
    for node in nodes:
        node.stop(signal.SIGTERM)
        for directory, _, _ in [] if IS_CONTROL else os.walk(node.data_directory):
            stray_paths.append(Path(directory, STRAY_NAME))
    for path in stray_paths:
        path.mkdir() if IS_DIRECTORY else path.touch()
    for node in nodes:
        node.start()
    is_ready = poll_until(lambda: all(node.is_ready() for node in replicas), 30, 0.05)
    response, error = split_result(network.call_until_final("GetReceipt", build_transfer_request(operation), 1))
    roles = [node.fetch_role() for node in replicas]
    if not is_ready:
        lines = [it for it in nodes[0].read_log().splitlines() if '"INFO"' not in it.upper()]
        log(f"exit code {nodes[0].process.poll()}; /readyz {nodes[0].fetch_readiness()}; log {lines[-4:]}")
        for node in nodes:
            node.stop()
        for path in filter(os.path.exists, stray_paths):
            path.rmdir() if IS_DIRECTORY else path.unlink()
        for node in nodes:
            node.start()
        later_response, later_error = split_result(
            network.call_until_final("GetReceipt", build_transfer_request(operation), 15)
        )
        log(
            f"after removing {STRAY_NAME} and restarting: {later_error or later_response.get('encoded') == expected_receipt}"
        )
    has_held = bool(is_ready and response and response.get("encoded") == expected_receipt)
    return (
        has_held,
        f"expected three ready replicas and the receipt; got the roles {roles} and {error or 'the receipt'}",
    )


run_test(test_stray_file, Deployment)
