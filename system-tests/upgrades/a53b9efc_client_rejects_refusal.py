"""UPG-2, SDK-13: the command line of release a53b9efc reports an overdraft's final error from a network under test.

With --control both have the same executable.
"""

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.workspace import describe_error, get_released_binary


def test_refusal(network: Deployment) -> Verdict:
    client_binary = get_released_binary("a53b9efc")
    network.create(2)
    payment = ("--destination", 1, "--to", network.wallets[0].address, "--token", TOKEN, "--amount", 10**9)
    arguments = ("transfer", "--deployment", "deployment", "--key", "wallet-0.key", "--chain", 0, *payment)
    exit_code, report = network.run_command(
        *arguments, timeout_seconds=10, binary=None if IS_CONTROL else client_binary
    )
    return exit_code == 3, f"expected exit code 3; got {exit_code}, {describe_error(report)}"


run_test(test_refusal, Deployment)
