"""API-6, P4: a deposed sequencer answers the claim of an acknowledged exit with a final REFUSED_BY_POLICY.

Chain 1 blocks source 0. Its sequencer and one gateway are cut off from its other replicas, as with a zone. The new
sequencer unblocks the source, and acknowledges the claim. The client then repeats the claim at the cut-off gateway.
`--control` cuts nothing.
"""

import time

from harness.api import build_claim_request
from harness.deployment import Deployment
from harness.firewall import apply_rules, build_link_rules
from harness.node import Node
from harness.partitions import MAX_CALL_SECONDS, generate_separate_hosts
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

ROUND_COUNT = 5


def run_round(network: Deployment, gateway: Node, version: int) -> list[str]:
    """Returns the code of the repeat's final error, if it has one."""
    network.call_checked("SetClaimPolicy", network.sign_policy(1, version, blocked_sources=[0]), MAX_CALL_SECONDS)
    query = build_claim_request(network.submit_operation(network.sign_withdrawal(0, 1, 5, MANUAL), MAX_CALL_SECONDS))
    request = {"proof": network.call_checked("GetClaimProof", {"source": 0, "position": query["position"]})["proof"]}
    isolated_nodes = [network.wait_for_leader("chain-1")[0], gateway]
    for node in network.list_nodes("gateway"):  # Each gateway learns the sequencer.
        network.call("IsClaimed", query, node.public_address)
    others = [it for it in network.list_replicas("chain-1") + network.list_nodes("gateway") if it not in isolated_nodes]
    rules = [rule for node in isolated_nodes for other in others for rule in build_link_rules(node, other)]
    with apply_rules([] if IS_CONTROL else rules):
        network.call_checked("SetClaimPolicy", network.sign_policy(1, version + 1), MAX_CALL_SECONDS)
        result = network.call_checked("Claim", request, MAX_CALL_SECONDS)["results"][0]
        assert "receipt" in result, result
        response = network.call("Claim", request, gateway.public_address)
        is_claimed = network.call("IsClaimed", query, gateway.public_address, 2)
    error = response.get("results", [response])[0].get("error")
    log(f"{query} has a receipt; then Claim: {error or 'receipt'}; IsClaimed: {is_claimed.get('error', 'claimed')}")
    time.sleep(4)
    return [error["code"]] if error and not error["retriable"] else []


def test_repeated_claims(network: Deployment) -> Verdict:
    generate_separate_hosts(network)
    network.start()
    gateway = network.get_node("gateway-0")
    network.gateways.remove(gateway.public_address)
    codes = [code for index in range(ROUND_COUNT) for code in run_round(network, gateway, 1 + 2 * index)]
    return not codes, (
        "expected the first receipt or a retriable error for each repeat of an acknowledged claim; "
        f"got {len(codes)} final errors in {ROUND_COUNT} rounds: {sorted(set(codes))}"
    )


run_test(test_repeated_claims, Deployment)
