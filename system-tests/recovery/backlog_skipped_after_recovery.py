"""REC-11, MON-3: after a recovery, a chain skips the backlog that it had at the cut, and every status is healthy.

Chain 1 has 400 unclaimed manual exits from chain 0. It is paused, receives a backlog, and is resumed. The network's
backup is taken while it credits that backlog and new transfers. All are credited. Then the aggregator loses its disks,
and the network recovers. With --control the backup is taken just before the resumption, with the whole backlog uncredited.
With --no-gaps there are no manual exits.
"""

import sys
import threading
import time

from harness.client import TOKEN
from harness.deployment import INITIAL_BALANCE, Deployment
from harness.protocol import AUTOMATIC, MANUAL, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until

BACKLOG_OPERATION_COUNT = 500
BACKLOG_EXIT_COUNT = 1000 * BACKLOG_OPERATION_COUNT
GAP_COUNT = 400
TIMEOUT_SECONDS = 30 if "--no-gaps" in sys.argv else 70


def submit_outputs(network: Deployment, outputs):
    operation = network.sign_operation(network.wallets[0], 0, outputs)
    if "error" in (result := network.submit_operation(operation)):
        raise HarnessError(f"a withdrawal failed: {result['error']}")
    return operation


def count_backlog_credits(network: Deployment):
    return network.get_balance(1, 2) - INITIAL_BALANCE


def send_new_transfers(network: Deployment, stop_event):
    while not stop_event.wait(0.05):
        network.submit_operation(network.sign_withdrawal(0, 1, 1))


def test_recovery(network: Deployment) -> Verdict:
    network.create()
    pair = [Output(1, network.wallets[3].address, TOKEN, 1, claim_mode) for claim_mode in (MANUAL, AUTOMATIC)]
    for _ in range(0 if "--no-gaps" in sys.argv else GAP_COUNT):
        submit_outputs(network, pair)
    network.send_transfers(0, 1, 1)
    network.run_operator("pause-chain", 1)
    for _ in range(BACKLOG_OPERATION_COUNT):
        last_operation = submit_outputs(network, [Output(1, network.wallets[2].address, TOKEN, 1, AUTOMATIC)] * 1000)
    time.sleep(3)
    if IS_CONTROL:
        network.run_checked("deploy", "backup", "--output-directory", "backup")
    stop_event = threading.Event()
    sender = threading.Thread(target=send_new_transfers, args=(network, stop_event), daemon=True)
    sender.start()
    network.run_operator("resume-chain", 1)
    poll_until(lambda: network.get_balance(1, 1) > INITIAL_BALANCE + 1, 30, 0.01)
    log("backlog credits when the first new transfer is credited:", count_backlog_credits(network))
    if not IS_CONTROL:
        network.run_checked("deploy", "backup", "--output-directory", "backup")
    if not poll_until(lambda: count_backlog_credits(network) == BACKLOG_EXIT_COUNT, 40):
        raise HarnessError("the backlog was not credited within 40 s of the resumption")
    log("the backlog is credited")
    stop_event.set()
    sender.join()

    log("recovery:", network.recover_network("backup", lost_hosts=()))
    start_time = time.time()
    while (
        credit_count := count_backlog_credits(network)
    ) < BACKLOG_EXIT_COUNT and time.time() < start_time + TIMEOUT_SECONDS:
        commands = (("status", "--check", "--deployment", network.deployment), ("deploy", "status"))
        log(
            f"{credit_count} credits; `status --check` and `deploy status` exit with",
            [network.run_command(*words)[0] for words in commands],
        )
        network.send_transfers(0, 1, 1)
        time.sleep(5)
    status = network.call_checked(
        "GetTransferStatus", {"source": 0, "sender": last_operation.sender, "transferId": last_operation.transfer_id}
    )
    return credit_count == BACKLOG_EXIT_COUNT, (
        f"expected all {BACKLOG_EXIT_COUNT} exits from before the cut to be credited again; got {credit_count} after "
        f"{time.time() - start_time:.0f} s, with the last at {status['stage']}"
    )


run_test(test_recovery, Deployment)
