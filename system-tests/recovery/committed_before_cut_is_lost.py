"""API-13, OPS-14: a recovery discards an operation that was COMMITTED before the cut, on a chain that lost no disk.

Chain 0 is paused, so a withdrawal stays at STAGE_COMMITTED. A backup follows, the aggregator alone loses its disks,
the network recovers, and chain 0 is resumed. With --control there is no recovery.
"""

import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until


def test_recovery(network: Deployment) -> Verdict:
    network.create()
    network.run_operator("pause-chain", 0)
    operation = network.sign_withdrawal(0, 1, 500)
    network.submit_operation(operation, timeout_seconds=1)

    def get_stage():
        request = {"source": 0, "sender": operation.sender, "transferId": operation.transfer_id}
        return network.call_checked("GetTransferStatus", request)["stage"]

    if get_stage() != "STAGE_COMMITTED":
        raise HarnessError(f"the withdrawal is at {get_stage()}, expected STAGE_COMMITTED")
    committed_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(5)
    log(network.run_checked("deploy", "backup", "--output-directory", "backup"))
    if not IS_CONTROL:
        log("recovery:", network.recover_network("backup", lost_hosts=()))
    network.run_operator("resume-chain", 0)
    poll_until(lambda: get_stage() == "STAGE_SETTLED", 20)
    stage = get_stage()
    return (
        stage == "STAGE_SETTLED",
        f"expected STAGE_SETTLED for the withdrawal committed at {committed_time}, before the cut; got {stage}",
    )


run_test(test_recovery, Deployment)
