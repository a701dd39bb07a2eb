"""API-20: after all three aggregator machines were suspended, an operation executes after its true expiry.

The replicas get SIGSTOP for 30 s. A preloaded library keeps CLOCK_MONOTONIC from counting that time, as Linux does
during a suspension. Their wall clocks stay correct. With --control the monotonic clock counts it: a plain SIGSTOP.
"""

import signal
import struct
import time

from harness.api import describe_outcome
from harness.client import TOKEN
from harness.deployment import Deployment
from harness.preload import build_preload_library
from harness.protocol import AUTOMATIC, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

PAUSE_SECONDS, LIFETIME_MS = 30, 15_000


def test_suspension(network: Deployment) -> Verdict:
    network.generate()
    nodes, offset_file = network.list_nodes("aggregator"), network.directory / "clock-offsets"
    offset_file.write_bytes(struct.pack("<qq", PAUSE_SECONDS, 0))
    environment = {"LD_PRELOAD": build_preload_library(network.directory), "CLOCK_OFFSET_FILE": str(offset_file)}
    for node in nodes:
        node.environment = environment
    network.start(is_supervised=False)
    network.send_transfers(0, 1, 2)
    log("the leader is", network.wait_for_leader("aggregator")[0])
    outputs = [Output(1, network.wallets[2].address, TOKEN, 500, AUTOMATIC)]
    operation = network.sign_operation(network.wallets[0], 0, outputs, lifetime_ms=LIFETIME_MS)
    network.signal_nodes(nodes, signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS + 0.05)
    if not IS_CONTROL:
        with offset_file.open("r+b") as file:
            file.write(bytes(16))
    network.signal_nodes(nodes, signal.SIGCONT)
    time.sleep(4)
    overdue_seconds = time.time() - operation.valid_until_ms / 1000
    outcome = describe_outcome(network.submit_operation(operation))
    log("the leader is", network.wait_for_leader("aggregator")[0], "; problems:", network.list_problems())
    return (
        outcome != "a receipt",
        f"expected EXPIRED for an operation first sent {overdue_seconds:.0f} s after valid_until_ms; got {outcome}",
    )


run_test(test_suspension, Deployment)
