"""RET-2: a returnable exit of an unaccepted token returns automatically.

Chain 1 refuses the network's only token with `policy set --refuse`. With --control it still accepts another token.
"""

import sys
import time

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.flagged_operations import FlaggedOutput, encode_withdrawal, list_stages, submit_action
from harness.protocol import LOCAL, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until

TIMEOUT_SECONDS = 150 if "--past-deadline" in sys.argv else 25


def test_return(network: Deployment) -> Verdict:
    network.create()
    options = ("--chain", 1, "--key", "wallet-0.key", "--deployment", network.deployment)
    if IS_CONTROL:
        outputs = [Output(0, network.wallets[1].address, "0:1", 1, LOCAL)]
        network.submit_operation(network.sign_operation(network.wallets[0], 0, outputs, is_issue=True, supply_cap=1))
        network.run_checked("policy", "set", *options, "--accept", "0:1")
    log(network.run_checked("policy", "set", *options, "--refuse", TOKEN))
    output = FlaggedOutput(1, network.wallets[1].address, TOKEN, 500, lifetime_seconds=120)
    signed, start_time = submit_action(network, 0, encode_withdrawal([output])), time.monotonic()
    poll_until(lambda: list_stages(network, signed) == ["STAGE_RETURNED"], TIMEOUT_SECONDS, 0.5)
    stages = list_stages(network, signed)
    summary = f"expected STAGE_RETURNED; got {stages} after {time.monotonic() - start_time:.0f} s"
    return stages == ["STAGE_RETURNED"], summary


run_test(test_return, Deployment)
