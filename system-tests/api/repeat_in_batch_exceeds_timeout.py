"""API-9, BRF-2: at the fixed cadence, a batch of three operations times out if one repeats an old transfer id.

No fault. The batch is [an old operation of wallet A, a new one of A, a new one of B], sent early in a slot.
`--control` sends a new operation of A instead of the old one.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.api import describe_outcome, encode_operation
from harness.client import TOKEN
from harness.deployment import Deployment
from harness.partitions import MAX_CALL_SECONDS, generate_separate_hosts
from harness.protocol import LOCAL, MANUAL, Output, Wallet, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import wait_until


def test_repeat(network: Deployment) -> Verdict:
    generate_separate_hosts(network, "fixed")
    network.start()
    wallet = Wallet(os.urandom(32))
    outputs = [Output(0, wallet.address, TOKEN, 100, LOCAL)]
    old_operation = network.withdraw(0, outputs)
    leader = network.wait_for_leader("chain-0")[0]
    filler_outputs = [Output(1, format_address(os.urandom(20)), TOKEN, 1, MANUAL) for _ in range(1000)]

    def fill_until_flush():
        """The old id must be in the index on disk."""
        with ThreadPoolExecutor(12) as executor:
            list(executor.map(lambda _: network.withdraw(0, filler_outputs), range(12)))
        return any(leader.data_directory.glob("state/*/ids-*"))

    wait_until(fill_until_flush, MAX_CALL_SECONDS, "a flush of the transfer ids", 0)
    operations = [
        network.sign_operation(network.wallets[0], 0, outputs) if IS_CONTROL else old_operation,
        network.sign_operation(network.wallets[0], 0, outputs),
        network.sign_operation(wallet, 0, outputs, "00" * 16),
    ]
    start_time = time.monotonic()
    results = network.call("SubmitBatch", {"operations": list(map(encode_operation, operations))})["results"]
    outcomes, duration = list(map(describe_outcome, results)), time.monotonic() - start_time
    return outcomes == ["a receipt"] * 3, f"expected three receipts; got {outcomes} after {duration:.1f} s"


run_test(test_repeat, Deployment)
