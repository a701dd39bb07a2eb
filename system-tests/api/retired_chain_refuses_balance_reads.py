"""docs/retirement.md: a retired chain's replicas answer reads, but a read of balances fails for ever.

The chain has committed an empty epoch that can never be certified. With --control it is resumed instead of retired.
"""

from harness.api import describe_outcome
from harness.client import TOKEN
from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary
from harness.waiting import poll_until, wait_until


def test_balance_read(network: Deployment) -> Verdict:
    network.create(2)
    request = {"chain": 1, "wallets": [network.wallets[0].address], "token": TOKEN}
    network.run_operator("close-chain", 1)
    wait_until(lambda: "wallets" not in network.call("GetBalances", request), 30, "the refusal of an epoch")
    if IS_CONTROL:
        network.run_operator("resume-chain", 1)
    else:
        network.run_operator("retire-chain", 1, "--force", "--strand-balances")
    is_answered = poll_until(lambda: "wallets" in network.call("GetBalances", request), 10)
    return bool(is_answered), format_summary("the balance", describe_outcome(network.call("GetBalances", request)))


run_test(test_balance_read, Deployment)
