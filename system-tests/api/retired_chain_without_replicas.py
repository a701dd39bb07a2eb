"""A claim of a refunded exit, and IsClaimed, get retriable errors for ever once a retired chain's replicas are stopped.

With --control the replicas keep running.
"""

from harness.api import build_claim_request, describe_outcome, encode_operation
from harness.deployment import Deployment
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary
from harness.waiting import poll_until


def test_claim(network: Deployment) -> Verdict:
    network.generate()
    network.start(is_supervised=False)
    request = build_claim_request(
        network.call_checked("Submit", encode_operation(network.sign_withdrawal(0, 1, 5, MANUAL)))
    )
    proof = network.call_checked("GetClaimProof", {"source": 0, "position": request["position"]})["proof"]
    network.run_operator("close-chain", 1)
    export = ("--chain", 1, "--output-file", "1.retirement", "--deployment", network.deployment)
    network.run_checked("export-retirement", *export)
    network.run_operator("retire-chain", 1, "--retirement-file", "1.retirement", "--strand-balances", "--force")
    for node in [] if IS_CONTROL else network.list_nodes("chain-1"):
        node.stop()
    outcomes: list[str] = []

    def are_answers_final() -> bool:
        response = network.call("Claim", {"proof": proof})
        status = network.call("IsClaimed", request)
        outcomes[:] = [describe_outcome(response.get("results", [response])[0]), str(status.get("claimed", status))]
        return outcomes == ["INVALID_DESTINATION", "False"]

    return poll_until(are_answers_final, 20), format_summary("INVALID_DESTINATION and False", str(outcomes))


run_test(test_claim, Deployment)
