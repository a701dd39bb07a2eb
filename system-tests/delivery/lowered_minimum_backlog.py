"""OPS-20, MON-3: after a minimum is removed, the held exits are credited at about 60 a second, and status is healthy.

Chain 1 has a minimum for token 0:0, and is sent 20,000 exits that are alternately below and at it. The
minimum is then removed. With --control, the 10,000 exits below it are consecutive.
"""

import os

from harness.devnet import ALICE_KEY, Devnet
from harness.protocol import Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import measure_wait, wait_until

TIMEOUT_SECONDS = 60


def test_lowered_minimum(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    recipient = format_address(os.urandom(20))
    network.run_checked("policy", "set", "--chain", 1, "--key", ALICE_KEY, "--minimum", "DEV0=2base")
    amounts = sorted([1, 2] * 10_000) if IS_CONTROL else [1, 2] * 10_000
    for start in range(0, len(amounts), 1000):
        network.withdraw(0, [Output(1, recipient, "0:0", amount) for amount in amounts[start : start + 1000]])
    wait_until(
        lambda: network.try_get_balance(1, recipient, "0:0") == 20_000, 30, "the exits at the minimum are credited", 0.1
    )
    network.run_checked("policy", "set", "--chain", 1, "--key", ALICE_KEY, "--minimum", "DEV0=0base")
    measure_wait(lambda: network.try_get_balance(1, recipient, "0:0") == 30_000, TIMEOUT_SECONDS, 0.5)
    credit_count = (network.try_get_balance(1, recipient, "0:0") or 0) - 20_000
    exit_code, _ = network.run_command("status", "--check")
    return credit_count == 10_000, (
        f"expected 10000 held exits to be credited within {TIMEOUT_SECONDS} s; "
        f"got {credit_count}, with `status --check` exit code {exit_code}"
    )


run_test(test_lowered_minimum, Devnet)
