"""A221, H150: some reads of a retired chain still find what it committed and never certified.

Chain 1 is paused, and commits a withdrawal and a credit. It is then closed and retired with its
replicas running. With --control nothing is sent during the pause, so no item is void.
"""

import time

from harness.api import Json, build_claim_request, build_transfer_request, describe_outcome, encode_operation
from harness.deployment import Deployment
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log, summarize_violations


def test_reads(network: Deployment) -> Verdict:
    network.create(2)
    deployment = ("--deployment", network.deployment)
    network.send_transfers(0, 1, 1)
    executed, void = network.sign_withdrawal(1, 0, 7), network.sign_withdrawal(1, 0, 500)
    network.poll_for_credit(network.call_checked("Submit", encode_operation(executed)), 20)
    incoming = network.call_checked("Submit", encode_operation(network.sign_withdrawal(0, 1, 5, MANUAL)))
    position = build_claim_request(incoming)["position"]
    proof = network.call_checked("GetClaimProof", {"source": 0, "position": position})["proof"]
    network.run_operator("pause-chain", 1)
    if not IS_CONTROL:
        network.call("Submit", encode_operation(void), timeout_seconds=2)
        network.call("Claim", {"proof": proof}, timeout_seconds=2)
        log("before the closing:", network.call("GetTransferStatus", build_transfer_request(void)))
    network.run_operator("close-chain", 1)
    network.run_checked("export-retirement", "--chain", 1, "--output-file", "1.retirement", *deployment)
    network.run_operator("retire-chain", 1, "--retirement-file", "1.retirement", "--strand-balances", "--force")
    time.sleep(3)

    def read_chain(method: str, request: Json) -> Json:
        response = network.call_until_final(method, request, 10)
        log(method, str(response)[:200])
        return response

    violations = []
    read_chain("GetTransferStatus", build_transfer_request(void))
    if matches := read_chain("FindTransfers", {"transferId": void.transfer_id}).get("matches"):
        violations.append(f"FindTransfers lists the void withdrawal at height {matches[0]['sourceHeight']}")
    transfer_ids = [executed.transfer_id, void.transfer_id]
    for method, request in (
        ("ProveOperations", {"source": 1, "sender": void.sender, "transferIds": transfer_ids}),
        ("ProveCredits", {"destination": 1, "source": 0, "positions": [0, position]}),
    ):
        if "error" in (response := read_chain(method, request)):
            violations.append(f"{method} of a certified and a void item: {describe_outcome(response)}")
    log("find-transfer:", network.run_command("find-transfer", void.transfer_id, *deployment, timeout_seconds=10))
    return summarize_violations(violations, "every read to omit the void items", "of 3 reads")


run_test(test_reads, Deployment)
