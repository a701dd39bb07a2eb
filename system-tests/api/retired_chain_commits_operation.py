"""API-13: a retired chain commits a new operation, whose status is then COMMITTED for ever, and which never executes.

No fault. Chain 1 is closed and retired with its replicas running. Wallet 0 then withdraws from it to chain 0.
With `--control` the chain is only closed, and is resumed after the withdrawal.
"""

from harness.api import build_transfer_request, describe_outcome, encode_operation
from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until


def test_commit(network: Deployment) -> Verdict:
    network.create(2)
    deployment = ("--deployment", network.deployment)
    network.run_operator("close-chain", 1)
    if not IS_CONTROL:
        network.run_checked("export-retirement", "--chain", 1, "--output-file", "1.retirement", *deployment)
        network.run_operator("retire-chain", 1, "--retirement-file", "1.retirement", "--strand-balances", "--force")
    operation = network.sign_withdrawal(1, 0, 500)
    result = network.call("Submit", encode_operation(operation))
    query = {**build_transfer_request(operation), "protocolVersion": 2}

    def get_stage() -> str:
        return str(network.call_checked("GetTransferStatus", query)["stage"])

    first_stage = get_stage()
    log("Submit:", result.get("error"), "status:", first_stage)
    log("GetPayments:", network.call("GetPayments", build_transfer_request(operation)))
    if IS_CONTROL:
        network.run_operator("resume-chain", 1)
    holds = first_stage != "STAGE_COMMITTED" or poll_until(lambda: get_stage() == "STAGE_SETTLED", 15)
    details = f"{describe_outcome(result)}, {first_stage}, and finally {get_stage()}"
    return holds, f"expected no STAGE_COMMITTED for an operation that never executes; got {details}"


run_test(test_commit, Deployment)
