"""OPS-15: a chain that missed the push of `close-chain` debits a withdrawal to the closed chain.

The cadence is fixed. The operator's machine cannot connect to chain 0's replicas, but all nodes reach each other. The
withdrawal is signed 3 s after the command has exited with 0. `--control` lets the operator connect.
"""

import time

from harness.api import describe_outcome
from harness.client import TOKEN
from harness.deployment import Deployment
from harness.firewall import apply_rules, build_operator_rules
from harness.partitions import MAX_CALL_SECONDS, generate_separate_hosts
from harness.protocol import Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_closed_chain(network: Deployment) -> Verdict:
    generate_separate_hosts(network, "fixed")
    network.start()
    network.withdraw(0, [Output(1, network.wallets[0].address, TOKEN, 5)])  # It returns at the start of a slot.
    with apply_rules(build_operator_rules([] if IS_CONTROL else network.list_replicas("chain-0"))):
        network.retry_operator("close-chain", 1)
    time.sleep(3)
    outcome = describe_outcome(network.submit_operation(network.sign_withdrawal(0, 1, 5), MAX_CALL_SECONDS))
    return outcome == "INVALID_DESTINATION", f"expected INVALID_DESTINATION; got {outcome}"


run_test(test_closed_chain, Deployment)
