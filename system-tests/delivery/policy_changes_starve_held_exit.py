"""OPS-20: an allowed exit is not credited while the chain's policy changes every 3 s in an unrelated part.

Chain 1 holds one exit below its minimum, credits a later one, and removes the minimum. It then blocks and unblocks
chain 2 in turn. With --control it makes no further change.
"""

import itertools
import time

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import poll_until

TIMEOUT_SECONDS = 60


def set_policy(network: Deployment, *changes):
    network.run_checked(
        "policy", "set", "--chain", 1, "--key", "wallet-0.key", "--deployment", network.deployment, *changes
    )


def test_rescan(network: Deployment) -> Verdict:
    network.create(chain_count=3)
    set_policy(network, "--minimum", "GOLD=10")
    for amount in (1, 100):
        network.submit_operation(network.sign_withdrawal(0, 1, amount))["receipt"]
    if not poll_until(lambda: network.get_balance(1, 1) == INITIAL_BALANCE + 100, 20):
        raise HarnessError("the exit above the minimum was not credited alone within 20 s")
    set_policy(network, "--minimum", "GOLD=0base")
    start_time = time.time()
    for option in itertools.cycle(("--block", "--unblock")):
        is_credited = poll_until(lambda: network.get_balance(1, 1) == INITIAL_BALANCE + 101, 3)
        if is_credited or time.time() > start_time + TIMEOUT_SECONDS:
            break
        if not IS_CONTROL:
            set_policy(network, option, 2)
    return (
        is_credited,
        f"expected the held exit to be credited; got is_credited={is_credited} after {time.time() - start_time:.0f} s",
    )


run_test(test_rescan, Deployment)
