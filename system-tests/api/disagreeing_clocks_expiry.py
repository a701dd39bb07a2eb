"""API-20: with aggregator clocks that are 2 s apart, an operation that expired during an outage executes.

The three wall clocks are off by -2, 0 and +2 s. The replicas are down for 40 s, and by all three clocks the operation has
expired when it is first sent. With --control the clocks are off by -2, 0 and 0 s.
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

OUTAGE_SECONDS, LIFETIME_MS = 40, 20_000


def test_outage(network: Deployment) -> Verdict:
    network.generate()
    nodes, library = network.list_nodes("aggregator"), build_preload_library(network.directory)
    for node, offset_seconds in zip(nodes, (-2, 0, 0 if IS_CONTROL else 2)):
        offset_file = network.directory / f"{node}.offsets"
        offset_file.write_bytes(struct.pack("<qq", 0, offset_seconds))
        node.environment = {"LD_PRELOAD": library, "CLOCK_OFFSET_FILE": str(offset_file)}
    network.start(is_supervised=False)
    network.send_transfers(0, 1, 2)
    outputs = [Output(1, network.wallets[2].address, TOKEN, 500, AUTOMATIC)]
    operation = network.sign_operation(network.wallets[0], 0, outputs, lifetime_ms=LIFETIME_MS)
    network.signal_nodes(nodes, signal.SIGKILL)
    time.sleep(OUTAGE_SECONDS)
    for node in nodes:
        node.start()
    time.sleep(5)
    overdue_seconds = time.time() - operation.valid_until_ms / 1000
    outcome = describe_outcome(network.submit_operation(operation))
    log("problems:", network.list_problems())
    return (
        outcome != "a receipt",
        f"expected EXPIRED for an operation first sent {overdue_seconds:.0f} s after valid_until_ms; got {outcome}",
    )


run_test(test_outage, Deployment)
