"""API-9: a repeat of a certified withdrawal gets its first receipt, also while the aggregator is down.

Chain 0 has paid chains 1 and 2. Chain 2 is closed, the aggregator stops, and both are sent again in one batch.
With --control chain 2 stays open.
"""

import signal
import time

from harness import IS_CONTROL, require, run_test


def test_repeat(network):
    network.start(3)
    operations = [network.sign_withdrawal(0, [(chain, network.alice.address, "0:0", 5)])[1] for chain in (1, 2)]

    def submit_batch():
        response = network.call_api("SubmitBatch", {"operations": operations})
        return [result.get("error", "receipt") for result in response.get("results", [response])]

    require(lambda: submit_batch() == ["receipt"] * 2, "both withdrawals are certified")
    if not IS_CONTROL:
        network.run_checked("operator", "close-chain", 2)
    for name in network.list_nodes("aggregator"):
        network.signal_node(name, signal.SIGKILL)
    time.sleep(3)
    results = submit_batch()
    return results != ["receipt"] * 2, f"expected both first receipts; got {results}"


run_test(test_repeat)
