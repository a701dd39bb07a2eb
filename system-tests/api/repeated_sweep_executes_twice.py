"""API-9, API-2: a sweep whose transfer id has been flushed to the id index is unknown, and its repeat executes again.

No fault. The token authority sweeps 100 units of wallet 1. After a flush, the client reads the sweep's status and sends
the same bytes again. `--control` uses an ordinary withdrawal of wallet 1 instead of the sweep.
"""

from concurrent.futures import ThreadPoolExecutor

from harness.api import build_transfer_request, describe_outcome, encode_operation
from harness.client import RECIPIENTS, TOKEN
from harness.deployment import Deployment
from harness.protocol import MANUAL, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log, summarize_violations
from harness.waiting import wait_until

SWEEP_FLAG = 1 << 5
AMOUNT = 100


class SweepOutput(Output):
    def compute_flags(self) -> int:
        return super().compute_flags() | SWEEP_FLAG


def test_repeated_sweep(network: Deployment) -> Verdict:
    network.create(2)
    network.run_operator("drain-chain", 0, "--successor", 1)
    authority, wallet = network.wallets[:2]
    signer, output_class = (wallet, Output) if IS_CONTROL else (authority, SweepOutput)
    operation = network.sign_operation(signer, 0, [output_class(1, wallet.address, TOKEN, AMOUNT)])
    first = network.call_checked("Submit", encode_operation(operation))
    leader = network.wait_for_leader("chain-0")[0]
    filler_outputs = [Output(1, recipient, TOKEN, 1, MANUAL) for recipient in RECIPIENTS[:1000]]

    def fill_until_flush() -> bool:
        with ThreadPoolExecutor(12) as executor:
            list(executor.map(lambda _: network.withdraw(0, filler_outputs), range(12)))
        return any(leader.data_directory.glob("state/*/ids-*"))

    wait_until(fill_until_flush, 60, "a flush of the transfer ids", 1)
    violations = []
    query = build_transfer_request(operation)
    receipt = network.call_until_final("GetReceipt", query)
    stage = network.call_checked("GetTransferStatus", {**query, "protocolVersion": 2})["stage"]
    matches = network.call_checked("FindTransfers", {"transferId": operation.transfer_id}).get("matches", [])
    repeat = network.submit_operation(operation)
    debit = network.initial_balance - network.get_balance(0, 1)
    log(f"GetReceipt: {describe_outcome(receipt)}; status: {stage}; FindTransfers: {matches}; debit: {debit}")
    if debit != AMOUNT:
        violations.append(f"the repeat has executed: wallet 1 is debited {debit}")
    if repeat.get("receipt") != first["receipt"]:
        violations.append(f"the repeat got {describe_outcome(repeat)} that is not the first")
    if stage != "STAGE_SETTLED" or "error" in receipt:
        violations.append(f"status {stage}, GetReceipt {describe_outcome(receipt)}")
    exit_code, report = network.reconcile_supply()
    log("reconcile:", exit_code, str(report)[:600])
    return summarize_violations(violations, f"one debit of {AMOUNT} and the first receipt", f"reconcile {exit_code}")


run_test(test_repeated_sweep, Deployment)
