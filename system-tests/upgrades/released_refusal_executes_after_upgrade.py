"""P7: an operation that release 0.1.0 refused executes after the upgrade. In the control, this release refuses it."""

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.protocol import LOCAL, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.workspace import get_binary, get_released_binary


def test_refusal(network: Deployment) -> Verdict:
    if not IS_CONTROL:
        network.binary = get_released_binary("0.1.0")
    network.create()
    overdraft = network.sign_withdrawal(0, 1, 1_500_000)
    if (result := network.submit_operation(overdraft)).get("error", {}).get("code") != "INSUFFICIENT_BALANCE":
        raise HarnessError(f"expected INSUFFICIENT_BALANCE, got {result}")
    network.binary = get_binary()
    network.restart_hosts()
    network.run_checked("deploy", "wait")
    funding = Output(0, network.wallets[0].address, TOKEN, 900_000, LOCAL)
    if "error" in (result := network.submit_operation(network.sign_operation(network.wallets[2], 0, [funding]))):
        raise HarnessError(f"the funding failed: {result}")
    error = network.submit_operation(overdraft).get("error")
    return error is not None, f"expected the refusal to last, got {error['code'] if error else 'a receipt'}"


run_test(test_refusal, Deployment)
