"""API-2: a gateway that missed `resume-chain` lists a transfer that was sent and settled afterwards as unclaimed.

The operator's machine cannot connect to one gateway while it reopens chain 1. All nodes reach each other. `--control`
lets it connect.
"""

from harness.api import build_transfer_request, encode_operation
from harness.client import TOKEN
from harness.deployment import Deployment
from harness.firewall import apply_rules, build_operator_rules
from harness.partitions import generate_separate_hosts
from harness.protocol import Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import measure_wait, wait_until


def test_stale_gateway(network: Deployment) -> Verdict:
    generate_separate_hosts(network)
    network.start()
    stale_gateway, other_gateway, _ = network.list_nodes("gateway")
    network.pin_gateway(stale_gateway.name)
    request, wrong_count = {"chain": 0, "wallet": network.wallets[0].address, "role": "WALLET_ROLE_SENDER"}, 0

    def list_unclaimed():
        page = network.call("ListUnclaimedTransfers", request)
        assert "error" not in page, page
        return [transfer["waitingFor"] for transfer in page.get("transfers", [])]

    for _ in range(3):
        network.retry_operator("close-chain", 1)
        with apply_rules(build_operator_rules([] if IS_CONTROL else [stale_gateway])):
            network.retry_operator("resume-chain", 1)
        operation = network.sign_operation(network.wallets[0], 0, [Output(1, network.wallets[0].address, TOKEN, 5)])
        network.call("Submit", encode_operation(operation), other_gateway.public_address)["receipt"]
        query = build_transfer_request(operation)
        wait_until(lambda: network.call("GetTransferStatus", query)["stage"] == "STAGE_SETTLED", 60, "the credit", 0.02)
        causes = list_unclaimed()
        log(
            f"STAGE_SETTLED, then the same gateway lists {causes} for {measure_wait(lambda: not list_unclaimed(), 20)} s"
        )
        wrong_count += bool(causes)
    return not wrong_count, f"expected no unclaimed transfer; got some in {wrong_count} of 3 rounds"


run_test(test_stale_gateway, Deployment)
