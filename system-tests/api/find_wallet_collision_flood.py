"""API-16, P6: 65 withdrawals to an address with a wallet's index tag make FindWallet fail on that wallet's healthy chain.

The wallet has a balance on chain 0, and no incoming transfer. Another wallet sends 65,000 exits of 1 unit to the colliding
address of find_wallet_tag_collision.py. With --control it sends them to a random address.
"""

import os
import time

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.protocol import LOCAL, MANUAL, Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log

WALLET = format_address(b"\x11" * 20)
COLLIDING_ADDRESS = format_address(bytes.fromhex("ff76472e00000000111111111111111111111111"))


def test_collisions(network: Deployment) -> Verdict:
    def submit_outputs(outputs):
        network.submit_operation(network.sign_operation(network.wallets[0], 0, outputs))["receipt"]

    network.create()
    request = {"wallet": WALLET, "includeIncoming": True}
    submit_outputs([Output(0, WALLET, TOKEN, 500, LOCAL)])
    if (response := network.call_checked("FindWallet", request)) != {"chains": [0]}:
        raise HarnessError(f"FindWallet returned {response} before the withdrawals")
    address = format_address(os.urandom(20)) if IS_CONTROL else COLLIDING_ADDRESS
    for _ in range(65):
        submit_outputs([Output(1, address, TOKEN, 1, MANUAL)] * 1000)
    for _ in range(4):
        time.sleep(2)
        started_at, response = time.monotonic(), network.call_checked("FindWallet", request)
        while token := response.pop("nextPageToken", None):
            for name, value in network.call_checked("FindWallet", request | {"pageToken": token}).items():
                response[name] = response[name] + value if name in response else value
        log(f"after {time.monotonic() - started_at:.3f} s:", response)
    return response == {"chains": [0]}, f"expected chains [0] from an idle, healthy network; got {response}"


run_test(test_collisions, Deployment)
