"""P8, docs/retirement.md: `retire-chain` exits with 0 and leaves a withdrawal to the retired chain unrefunded.

No fault. At the fixed cadence, chain 0 admits a withdrawal to chain 1 early in its slot. The operator runs the four commands
for a chain that is gone before that slot ends. With `--control` the operator starts after the withdrawal's receipt.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.api import build_transfer_request, describe_outcome
from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until


def test_refund(network: Deployment) -> Verdict:
    network.create(2, settings='[settings.chain]\nepoch_cadence = "fixed"\n')
    network.poll_for_credit(network.submit_operation(network.sign_withdrawal(1, 0, 1)), 25)
    operation, deployment = network.sign_withdrawal(0, 1, 500), ("--deployment", network.deployment)
    with ThreadPoolExecutor() as executor:
        submission = executor.submit(network.submit_operation, operation)
        time.sleep(0.3)
        if IS_CONTROL:
            submission.result()
        network.run_operator("close-chain", 1)
        network.run_checked("export-retirement", "--chain", 1, "--output-file", "1.retirement", *deployment)
        log("backup:", network.run_command("deploy", "backup", "--output-directory", "backup").exit_code)
        options = ("--retirement-file", "1.retirement", "--backup-directory", "backup", "--strand-balances")
        exit_code, report = network.run_command("operator", "retire-chain", 1, *options, *deployment)
        log("retire-chain:", exit_code, report)
        log("Submit:", describe_outcome(submission.result()))
    query = {**build_transfer_request(operation), "protocolVersion": 2}

    def get_stage() -> str:
        return str(network.call_checked("GetTransferStatus", query)["stage"])

    is_final = poll_until(lambda: get_stage() in ("STAGE_RETURNED", "STAGE_SETTLED"), 30, 1)
    check_code = network.run_command("status", "--check", *deployment).exit_code
    details = f"retire-chain exit code {exit_code}, {get_stage()}, status --check exit code {check_code}"
    return is_final or exit_code != 0, f"expected a refund, or exit code 8; got {details}"


run_test(test_refund, Deployment)
