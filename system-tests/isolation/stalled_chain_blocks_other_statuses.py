"""P5, ISO-1: statuses that wait for one stalled chain make the statuses of transfers between healthy chains fail.

Chain 2 is paused with SIGSTOP. A client waits for 135 statuses of a withdrawal of 1,000 outputs, of which one is to
chain 2. It then asks for the status of a settled withdrawal from chain 1 to chain 0. With --control, chain 2 runs.
"""

import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness.devnet import Devnet
from harness.protocol import Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import wait_until

STATUS_COUNT, OUTPUT_COUNT = 135, 1000


def test_statuses(network: Devnet) -> Verdict:
    network.create_unsupervised(3)
    address = network.wallets[0].address
    waiting_id = network.withdraw(
        0, [Output(2, address, "0:0", 1)] + [Output(1, address, "0:0", 1)] * (OUTPUT_COUNT - 1)
    ).transfer_id
    healthy_id = network.withdraw(1, [Output(0, address, "1:0", 1)] * OUTPUT_COUNT).transfer_id

    def get_stage(source, transfer_id):
        request = {"source": source, "sender": address, "transferId": transfer_id}
        response = network.call("GetTransferStatus", request)
        return response.get("stage") or f"{response['error']['code']}: {response['error']['message']}"

    wait_until(
        lambda: get_stage(0, waiting_id) == get_stage(1, healthy_id) == "STAGE_SETTLED", 30, "both have settled", 0.1
    )
    network.signal_nodes([] if IS_CONTROL else network.list_nodes("chain-2"), signal.SIGSTOP)
    executor, futures = ThreadPoolExecutor(STATUS_COUNT), []
    for _ in range(STATUS_COUNT):
        futures.append(executor.submit(get_stage, 0, waiting_id))
        time.sleep(0.03)
    stage = get_stage(1, healthy_id)
    log("finished statuses:", Counter(future.result() for future in futures if future.done()))
    return stage == "STAGE_SETTLED", f"expected STAGE_SETTLED for a transfer between healthy chains; got {stage}"


run_test(test_statuses, Devnet)
