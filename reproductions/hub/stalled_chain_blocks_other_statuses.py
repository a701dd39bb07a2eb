"""P5, ISO-1: statuses that wait for one stalled chain make the statuses of transfers between healthy chains fail.

Chain 2 is paused with SIGSTOP. A client waits for 135 statuses of a withdrawal of 1,000 outputs, of which one is to
chain 2. It then asks for the status of a settled withdrawal from chain 1 to chain 0. With --control, chain 2 runs.
"""

import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, log, require, run_test

STATUS_COUNT, OUTPUT_COUNT = 135, 1000


def test_statuses(network):
    network.start(3)
    address = network.alice.address
    waiting_id = network.withdraw(0, [(2, address, "0:0", 1)] + [(1, address, "0:0", 1)] * (OUTPUT_COUNT - 1))
    healthy_id = network.withdraw(1, [(0, address, "1:0", 1)] * OUTPUT_COUNT)

    def get_stage(source, transfer_id):
        request = {"source": source, "sender": address, "transferId": transfer_id}
        response = network.call_api("GetTransferStatus", request)
        return response.get("stage") or f"{response['error']['code']}: {response['error']['message']}"

    require(lambda: get_stage(0, waiting_id) == get_stage(1, healthy_id) == "STAGE_SETTLED", "both have settled")
    for name in [] if IS_CONTROL else network.list_nodes("chain-2"):
        network.signal_node(name, signal.SIGSTOP)
    executor, futures = ThreadPoolExecutor(STATUS_COUNT), []
    for _ in range(STATUS_COUNT):
        futures.append(executor.submit(get_stage, 0, waiting_id))
        time.sleep(0.03)
    stage = get_stage(1, healthy_id)
    log("finished statuses:", Counter(future.result() for future in futures if future.done()))
    return stage != "STAGE_SETTLED", f"expected STAGE_SETTLED for a transfer between healthy chains; got {stage}"


run_test(test_statuses)
