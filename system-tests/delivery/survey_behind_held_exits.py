"""MON-3, MON-7: exits that a policy holds hide a later undelivered exit from `status` and its metric.

Chain 0 can reach no relayer. It sends chain 1 150 exits below that chain's minimum, one epoch each, and then
one that chain 1 accepts. With --control, it sends only the last.
"""

import os
import time

from harness.devnet import ALICE_KEY, Devnet
from harness.firewall import block_connections
from harness.protocol import Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import measure_wait

TIMEOUT_SECONDS = 60


def test_survey(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    recipient = format_address(os.urandom(20))
    network.run_checked("policy", "set", "--chain", 1, "--key", ALICE_KEY, "--minimum", "DEV0=2base")
    block_connections(
        [(replica, relayer) for relayer in network.list_nodes("relayer") for replica in network.list_nodes("chain-0")]
    )
    time.sleep(10)  # The rules drop only a client's packets, so its open connections have to time out.
    for amount in [1] * (0 if IS_CONTROL else 150) + [500]:
        network.withdraw(0, [Output(1, recipient, "0:0", amount)])
    # The state no_relayer fails `status --check` too, whatever the survey finds.
    delay = measure_wait(lambda: "exits_undelivered" in str(network.run_checked("status")), TIMEOUT_SECONDS, 1)
    if network.try_get_balance(1, recipient, "0:0") != 0:
        raise HarnessError("the exit was delivered in spite of the partition")
    age = network.get_node("gateway-0").fetch_metrics()["delivery_oldest_exit_age_seconds"]
    got = f"none in {TIMEOUT_SECONDS} s" if delay is None else f"it after {delay:.0f} s"
    return delay is not None, (
        f"expected the problem exits_undelivered 12 s after the exit; got {got}, and oldest_exit_age_seconds {age}"
    )


run_test(test_survey, Devnet)
