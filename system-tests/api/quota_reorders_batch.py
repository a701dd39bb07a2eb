"""API-5, A11: an operation overtakes an earlier one of its batch that got QUOTA_EXCEEDED, so the wrong one is refused for good.

A wallet holds 100. One batch withdraws 100 in 100 outputs, and then transfers 100 locally. In request order the withdrawal
executes and the transfer is refused. Another wallet has just used the chain's quota. The client resends the same batch
while it has a retriable error. `--control` leaves the quota unused.
"""

import os

from harness.api import describe_outcome, encode_operation
from harness.client import TOKEN
from harness.deployment import Deployment
from harness.partitions import MAX_CALL_SECONDS, generate_separate_hosts
from harness.protocol import LOCAL, Output, Wallet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import wait_until


def test_batch_order(network: Deployment) -> Verdict:
    generate_separate_hosts(network)
    network.start()
    network.retry_operator("set-quota", 0, "--exits-per-second=20", "--burst-seconds=5")
    wallet, recipient = Wallet(os.urandom(32)), network.wallets[0].address
    network.withdraw(0, [Output(0, wallet.address, TOKEN, 100, LOCAL)])
    outputs = [Output(1, recipient, TOKEN, 1)] * 100
    operations = [network.sign_operation(wallet, 0, it) for it in (outputs, [Output(0, recipient, TOKEN, 100, LOCAL)])]
    if not IS_CONTROL:
        network.withdraw(0, outputs)

    def submit_whole_batch():
        """Returns the outcomes once all are final."""
        results = network.call_checked("SubmitBatch", {"operations": list(map(encode_operation, operations))})[
            "results"
        ]
        log(outcomes := list(map(describe_outcome, results)))
        return None if any(result.get("error", {}).get("retriable") for result in results) else outcomes

    outcomes = wait_until(submit_whole_batch, MAX_CALL_SECONDS, "final results", 2)
    expected = ["a receipt", "INSUFFICIENT_BALANCE"]
    return outcomes == expected, f"expected {expected}; got {outcomes}"


run_test(test_batch_order, Deployment)
