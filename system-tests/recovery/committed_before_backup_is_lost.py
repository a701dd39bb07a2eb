"""REC-11, API-13: an operation that is COMMITTED before `deploy backup` starts is discarded by the recovery.

With idle_checkpoint_interval_ms = 5000, the cut's checkpoint can precede the command. With --control it is the default.
"""

import time

from harness.api import encode_operation
from harness.deployment import INITIAL_BALANCE, Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until


def test_committed_operation(network: Deployment) -> Verdict:
    network.create(settings="" if IS_CONTROL else "[settings.aggregator]\nidle_checkpoint_interval_ms = 5000\n")
    for chain in range(2):
        network.run_operator("pause-chain", chain)
    time.sleep(1)
    operation = network.sign_withdrawal(0, 1, 700)
    network.call("Submit", encode_operation(operation), timeout_seconds=0.5)
    request = {"source": 0, "sender": operation.sender, "transferId": operation.transfer_id}
    log(network.call_checked("GetTransferStatus", request)["stage"])
    log(network.run_checked("deploy", "backup", "--output-directory", "backup"))
    network.recover_network("backup")
    for chain in range(2):
        network.run_operator("resume-chain", chain)
    is_paid = poll_until(lambda: network.get_balance(1, 1) == INITIAL_BALANCE + 700, 10)
    return is_paid, f"expected STAGE_SETTLED; got {network.call_checked('GetTransferStatus', request)['stage']}"


run_test(test_committed_operation, Deployment)
