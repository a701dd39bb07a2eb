"""REP-6: one truncated log file makes a replica `diverged` for good, although both peers and its `history` file are intact.

Default settings. A follower that has caught up from a snapshot is killed, its log segment is cut to 4,096 bytes, and its
supervisor restarts it. `--control` cuts the segment to 0 bytes instead. `--deleted-files` deletes the segments and
`history` instead, or with `--control` only the segments.
"""

import os
import shutil
import signal
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager

import psutil

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.node import Node
from harness.partitions import MAX_CALL_SECONDS, generate_separate_hosts
from harness.protocol import MANUAL, Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import poll_until, wait_until


@contextmanager
def stop_node(network: Deployment, node: Node) -> Iterator[None]:
    """Kills `node`, and keeps its supervisor from restarting it."""
    supervisor, process = network.supervisors[node.host], node.get_process()
    supervisor.send_signal(signal.SIGSTOP)
    try:
        process.kill()
        wait_until(
            lambda: process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1, 30, "the exit", 0.01
        )
        yield
    finally:
        supervisor.send_signal(signal.SIGCONT)


def test_truncated_log(network: Deployment) -> Verdict:
    generate_separate_hosts(network)
    network.start()
    leader, node, _ = network.wait_for_leader("chain-0")
    outputs = [Output(1, format_address(os.urandom(20)), TOKEN, 1, MANUAL) for _ in range(1000)]

    def fill_until_purge():
        network.withdraw(0, outputs)
        return not (leader.data_directory / "log" / f"{0:020}.log").exists()

    wait_until(fill_until_purge, MAX_CALL_SECONDS, "the purge of the first log segment", 0.1)
    with stop_node(network, node):
        shutil.rmtree(node.state_directory)
    wait_until(node.is_ready, 100, "the snapshot transfer", 0.2)
    time.sleep(10)
    with stop_node(network, node):
        segments = list(node.data_directory.glob("log/*.log"))
        if "--deleted-files" in sys.argv:
            for path in segments + ([] if IS_CONTROL else [node.data_directory / "history"]):
                path.unlink()
        else:
            os.truncate(min(segments), 0 if IS_CONTROL else 4096)
    is_ready = poll_until(node.is_ready, 30, 1)
    return is_ready, f"expected {node} to be ready within 30 s; /readyz has {node.fetch_readiness()}"


run_test(test_truncated_log, Deployment)
