"""P7, REC-11: an operation that was refused before the cut executes after a recovery.

After the backup, all hosts reboot with clocks that are 10 minutes ahead, so checkpoint time steps forward and the refusal's
record expires. The network then recovers with correct clocks, and the chains keep their disks.
With --control the clocks are correct throughout. With --all-disks-lost the chains are restored from the backup too.
"""

import os
import struct
import sys

from harness.api import describe_outcome
from harness.client import TOKEN
from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.preload import build_preload_library
from harness.protocol import AUTOMATIC, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log


def test_refusal(network: Deployment) -> Verdict:
    network.create()
    outputs = [Output(1, network.wallets[2].address, TOKEN, INITIAL_BALANCE + 1, AUTOMATIC)]
    operation = network.sign_operation(network.wallets[1], 0, outputs, lifetime_ms=300_000)
    first_outcome = describe_outcome(network.submit_operation(operation))
    network.send_transfers(1, 0, 1)
    if {first_outcome, describe_outcome(network.submit_operation(operation))} != {"INSUFFICIENT_BALANCE"}:
        raise HarnessError("the operation was not refused both before and after its wallet was funded")
    network.run_checked("deploy", "backup", "--output-directory", "backup")

    offset_file = network.directory / "clock-offsets"
    offset_file.write_bytes(struct.pack("<qq", 0, 0 if IS_CONTROL else 600))
    os.environ.update(LD_PRELOAD=build_preload_library(network.directory), CLOCK_OFFSET_FILE=str(offset_file))
    network.restart_hosts()
    del os.environ["LD_PRELOAD"]
    network.send_transfers(0, 1, 10)
    log("recovery:", network.recover_network("backup", lost_hosts=HOSTS if "--all-disks-lost" in sys.argv else ()))
    outcome = describe_outcome(network.submit_operation(operation))
    return (
        outcome != "a receipt",
        f"expected INSUFFICIENT_BALANCE, as before the cut; got {outcome}, and the sender's balance {network.get_balance(0, 1)}",
    )


run_test(test_refusal, Deployment)
