"""API-2, API-14: one payment to an address with the same 32-bit index tag hides a wallet's incoming transfer from FindWallet.

The tag is the low 32 bits of XXH3-64(address, destination as big-endian u32), without a key. A search over the first 8 bytes
found COLLIDING_ADDRESS for the given RECIPIENT. With --control the later payment goes to a random address.
"""

import os
import time

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.protocol import MANUAL, Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log

RECIPIENT = format_address(b"\x11" * 20)
COLLIDING_ADDRESS = format_address(bytes.fromhex("ff76472e00000000111111111111111111111111"))


def test_collision(network: Deployment) -> Verdict:
    network.create()
    request = {"wallet": RECIPIENT, "includeIncoming": True}
    network.submit_operation(network.sign_operation(network.wallets[0], 0, [Output(1, RECIPIENT, TOKEN, 500, MANUAL)]))[
        "receipt"
    ]
    if (response := network.call_checked("FindWallet", request)) != {"incomingChains": [1]}:
        raise HarnessError(f"FindWallet returned {response} before the later payment")
    address = format_address(os.urandom(20)) if IS_CONTROL else COLLIDING_ADDRESS
    network.submit_operation(network.sign_operation(network.wallets[1], 0, [Output(1, address, TOKEN, 1, MANUAL)]))[
        "receipt"
    ]
    time.sleep(12)
    listing = network.call_checked(
        "ListUnclaimedTransfers", {"chain": 1, "wallet": RECIPIENT, "role": "WALLET_ROLE_RECIPIENT"}
    )
    log("ListUnclaimedTransfers has", len(listing.get("transfers", [])), "transfer")
    response = network.call_checked("FindWallet", request)
    return response == {
        "incomingChains": [1]
    }, f"expected incomingChains [1], 12 s after the later payment was certified; got {response}"


run_test(test_collision, Deployment)
