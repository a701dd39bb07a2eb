"""P1: a power cut that garbles the log block under write, on two replicas, loses acknowledged credits.

An append rewrites the last, partly filled 4 KiB block, which holds synced records. After SIGKILL of every node, the
script fills that block with random bytes on the two replicas of chain 1 that wrote last.
--replicas=N sets their number. With --control, only the bytes after the last record are garbled, on all three.
"""

import os
import signal
import sys

from harness.damage import find_log_end
from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

BLOCK_BYTES = 4096
REPLICA_COUNT = int(next((it.split("=")[1] for it in sys.argv if it.startswith("--replicas=")), 2))


def test_power_cut(network: Deployment) -> Verdict:
    network.create(is_supervised=False)
    network.send_transfers(0, 1, 20)
    expected_balance = network.get_balance(1, 1)
    network.signal_nodes(network.list_nodes(), signal.SIGKILL)
    log_ends = [find_log_end(node.data_directory / "log") for node in network.list_nodes("chain-1")]
    log_ends.sort(key=lambda end: -end[0].stat().st_mtime)
    for path, end in log_ends[: 3 if IS_CONTROL else REPLICA_COUNT]:
        start = end if IS_CONTROL else end // BLOCK_BYTES * BLOCK_BYTES
        with path.open("r+b") as file:
            file.seek(start)
            file.write(os.urandom(BLOCK_BYTES - start % BLOCK_BYTES))
        log(f"{path.parents[2].name}: the log ends at {end}; garbled from {start}")
    for node in network.list_nodes():
        node.start()
    balance = network.get_balance_or_error(1, 1, 20)
    log(network.describe_replicas(1), network.list_crashes()[:2])
    return balance == expected_balance, f"expected the certified balance {expected_balance}; got {balance}"


run_test(test_power_cut, Deployment)
