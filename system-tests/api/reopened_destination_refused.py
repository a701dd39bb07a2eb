"""API-19: an error that a newer registry reverses must be retriable.

Chain 1 is closed and reopened. During `resume-chain` the operator cannot connect to the sequencer of chain 0,
which still reaches the aggregator. After the command has returned, a new withdrawal to chain 1 is sent.
With --control the operator reaches every node.
"""

from harness.api import describe_outcome
from harness.client import RECIPIENTS, TOKEN
from harness.deployment import Deployment
from harness.firewall import add_rules, build_operator_rules, mark_connections
from harness.hosts import HOSTS
from harness.protocol import Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log


def test_reopened_destination(network: Deployment) -> Verdict:
    network.group_ids = dict(zip(HOSTS, (61001, 61002, 61003)))
    mark_connections(network.group_ids.values())
    network.create()
    network.pinned_gateway = network.gateways[0]

    def send_withdrawal():
        operation = network.sign_operation(
            network.wallets[1], 0, [Output(1, RECIPIENTS[0], TOKEN, 25)], lifetime_ms=300_000
        )
        return network.submit_batch([operation])[0]

    network.run_operator("close-chain", 1)
    if describe_outcome(send_withdrawal()) != "INVALID_DESTINATION":
        raise HarnessError("a withdrawal to the closed chain was not refused")
    if not IS_CONTROL:
        add_rules(build_operator_rules(network.wait_for_leader("chain-0")[:1]))
    log(network.run_operator("resume-chain", 1))
    log("GetNetworkInfo has registry version", network.call_checked("GetNetworkInfo", {})["registryVersion"])
    result = send_withdrawal()
    holds = "receipt" in result or result["error"]["retriable"]
    return holds, f"expected a receipt or a retriable error; got {result.get('error', 'a receipt')}"


run_test(test_reopened_destination, Deployment)
