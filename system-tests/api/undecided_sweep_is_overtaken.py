"""API-23: after a sweep's retriable error, a later operation of the swept wallet in the same batch executes.

No fault. The batch is [withdraw all of wallet 1, wallet 1 pays 1 unit locally], while an outflow limit makes the first
wait. The authority signs the first as a sweep; with `--control` wallet 1 signs it as an ordinary withdrawal.
"""

from harness.api import describe_outcome, encode_operation
from harness.client import TOKEN
from harness.deployment import Deployment
from harness.protocol import LOCAL, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

SWEEP_FLAG = 1 << 5


class SweepOutput(Output):
    def compute_flags(self) -> int:
        return super().compute_flags() | SWEEP_FLAG


def test_order(network: Deployment) -> Verdict:
    network.create(2)
    authority, wallet, payee = network.wallets[:3]
    balance = network.initial_balance
    network.run_operator("drain-chain", 0, "--successor", 1)
    network.run_operator("set-outflow-limit", 0, "GOLD", "--capacity", balance, "--refill-per-second", 1)
    network.withdraw(0, [Output(1, payee.address, TOKEN, 1000)])
    signer, output_class = (wallet, Output) if IS_CONTROL else (authority, SweepOutput)
    operations = [
        network.sign_operation(signer, 0, [output_class(1, wallet.address, TOKEN, balance)]),
        network.sign_operation(wallet, 0, [Output(0, payee.address, TOKEN, 1, LOCAL)]),
    ]
    results = network.call_checked("SubmitBatch", {"operations": list(map(encode_operation, operations))})["results"]
    outcomes = list(map(describe_outcome, results))
    return outcomes == ["OUTFLOW_LIMIT_REACHED"] * 2, f"expected OUTFLOW_LIMIT_REACHED twice; got {outcomes}"


run_test(test_order, Deployment)
