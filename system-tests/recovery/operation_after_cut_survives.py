"""REC-10: an operation that was signed seconds after the cut is paid after the recovery, although nobody sends it again.

The chains seal an epoch every 10 s. One payment opens an epoch, a backup follows, and as soon as that command
has ended a second payment joins the same epoch. The aggregator alone then loses its disks. All clocks are right.
With --control the first payment is left out.
"""

import time

from harness.api import encode_operation
from harness.deployment import INITIAL_BALANCE, Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log

SETTINGS = '[settings.chain]\nepoch_cadence = "fixed"\n'


def test_recovery(network: Deployment) -> Verdict:
    network.create(settings=SETTINGS)
    network.submit_operation(network.sign_withdrawal(0, 1, 1))  # Its receipt marks the start of an epoch.
    if not IS_CONTROL:
        network.call("Submit", encode_operation(network.sign_withdrawal(0, 1, 1)), timeout_seconds=0.2)
    log(network.run_checked("deploy", "backup", "--output-directory", "backup"))
    signing_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    operation = network.sign_withdrawal(0, 1, 500)
    if "error" in (result := network.submit_operation(operation)):
        raise HarnessError(f"the second payment failed: {result}")
    loss = network.recover_network("backup", lost_hosts=())
    request = {"source": 0, "sender": operation.sender, "transferId": operation.transfer_id}
    stage = network.call_checked("GetTransferStatus", request).get("stage")
    debit = INITIAL_BALANCE - network.get_balance(0, 0)
    return (
        stage == "STAGE_UNKNOWN",
        f"expected STAGE_UNKNOWN for 500 units signed at {signing_time}, after lost_from = {loss['lost_from']}; got {stage}, and a total debit of {debit}",
    )


run_test(test_recovery, Deployment)
