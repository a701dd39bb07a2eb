"""SDK-5, API-10: `transfer --id` does not sign a refused id with a strictly later time, if that signing had a longer lifetime.

An application signs a withdrawal for 30 minutes, and gets INSUFFICIENT_BALANCE. The wallet is funded. The command line
then pays under the same id. With --control the refused signing has the default lifetime of 5 minutes.
"""

import time

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.protocol import AUTOMATIC, LOCAL, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict

AMOUNT = 1_500_000


def test_repeat(network: Deployment) -> Verdict:
    network.create()
    sender, recipient, funder = network.wallets[:3]
    outputs = [Output(1, recipient.address, TOKEN, AMOUNT, AUTOMATIC)]
    operation = network.sign_operation(sender, 0, outputs, lifetime_ms=300_000 if IS_CONTROL else 1_800_000)
    result = network.submit_operation(operation)
    if result.get("error", {}).get("code") != "INSUFFICIENT_BALANCE":
        raise HarnessError(f"the first signing got {result}, expected INSUFFICIENT_BALANCE")
    network.submit_operation(network.sign_operation(funder, 0, [Output(0, sender.address, TOKEN, 900_000, LOCAL)]))[
        "receipt"
    ]
    balance = network.get_balance(0, 0)
    time.sleep(3)
    exit_code, result = network.run_command(
        "transfer", "--deployment", network.deployment, "--key", "wallet-0.key", "--chain", 0, "--destination", 1,
        "--to", recipient.address, "--token", "GOLD", "--amount", AMOUNT, "--id", operation.transfer_id,
    )  # fmt: skip
    return (
        exit_code == 0,
        f"expected exit code 0 for {AMOUNT} units from a balance of {balance}; got {exit_code} and {result.get('error')}",
    )


run_test(test_repeat, Deployment)
