"""MON-3: `status` is healthy while an exit before a credited one is allowed, but not credited.

Chain 1 holds an exit that is below its minimum, and credits a later one. Chain 0 can then reach no relayer, and the
minimum is removed. With --after-cursor there is no later exit, so the source remembers the held one as filtered.
With --control, an accepted exit is sent during the partition too.
"""

import os
import sys
import time

from harness.devnet import ALICE_KEY, Devnet
from harness.firewall import block_connections
from harness.protocol import Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import measure_wait, wait_until

TIMEOUT_SECONDS = 60


def test_survey(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    recipient = format_address(os.urandom(20))
    network.run_checked("policy", "set", "--chain", 1, "--key", ALICE_KEY, "--minimum", "DEV0=3base")
    amounts = [1, 500, 2] + ([] if "--after-cursor" in sys.argv else [500])
    for amount in amounts:
        network.withdraw(0, [Output(1, recipient, "0:0", amount)])
    expected_balance = 500 * amounts.count(500)
    wait_until(
        lambda: network.try_get_balance(1, recipient, "0:0") == expected_balance,
        30,
        "the accepted exits are credited",
        0.1,
    )
    block_connections(
        [(replica, relayer) for relayer in network.list_nodes("relayer") for replica in network.list_nodes("chain-0")]
    )
    time.sleep(10)  # The rules drop only a client's packets, so its open connections have to time out.
    network.run_checked("policy", "set", "--chain", 1, "--key", ALICE_KEY, "--minimum", "DEV0=2base")
    if IS_CONTROL:
        network.withdraw(0, [Output(1, recipient, "0:0", 500)])
    delay = measure_wait(lambda: "exits_undelivered" in str(network.run_checked("status")), TIMEOUT_SECONDS, 1)
    if network.try_get_balance(1, recipient, "0:0") != expected_balance:
        raise HarnessError("the exit was delivered in spite of the partition")
    got = f"none in {TIMEOUT_SECONDS} s" if delay is None else f"it after {delay:.0f} s"
    return delay is not None, f"expected the problem exits_undelivered; got {got}"


run_test(test_survey, Devnet)
