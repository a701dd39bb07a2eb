"""API-9: a repeat of a certified withdrawal gets its first receipt, also while the aggregator is down.

Chain 0 has paid chains 1 and 2. Chain 2 is closed, the aggregator stops, and both are sent again in one batch.
With --control chain 2 stays open.
"""

import signal
import time

from harness.api import encode_operation
from harness.devnet import Devnet
from harness.protocol import Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import wait_until


def test_repeat(network: Devnet) -> Verdict:
    network.create_unsupervised(3)
    operations = [
        encode_operation(
            network.sign_operation(
                network.wallets[0], 0, [Output(chain, network.wallets[0].address, "0:0", 5)], lifetime_ms=300_000
            )
        )
        for chain in (1, 2)
    ]

    def submit_batch():
        response = network.call("SubmitBatch", {"operations": operations})
        return [result.get("error", "receipt") for result in response.get("results", [response])]

    wait_until(lambda: submit_batch() == ["receipt"] * 2, 30, "both withdrawals are certified", 0.1)
    if not IS_CONTROL:
        network.run_checked("operator", "close-chain", 2)
    network.signal_nodes(network.list_nodes("aggregator"), signal.SIGKILL)
    time.sleep(3)
    results = submit_batch()
    return results == ["receipt"] * 2, f"expected both first receipts; got {results}"


run_test(test_repeat, Devnet)
