"""OPS-15: searches do not wait for a closed chain.

Chain 2 is closed and its replicas are stopped, as for a member that has left. With --control they keep running.
"""

import os
import signal
import time

from harness import IS_CONTROL, run_test


def test_search(network):
    network.start(3)
    network.run_checked("operator", "close-chain", 2)
    for name in [] if IS_CONTROL else network.list_nodes("chain-2"):
        network.signal_node(name, signal.SIGKILL)
    wallet, durations = network.alice.address, {}
    for method, request in (
        ("FindTransfers", {"transferId": os.urandom(16).hex()}),
        ("FindWallet", {"wallet": wallet}),
        ("ListUnclaimedTransfers", {"chain": 0, "wallet": wallet, "role": "WALLET_ROLE_RECIPIENT"}),
    ):
        samples = []
        for _ in range(3):
            started_at = time.monotonic()
            response = network.call_api(method, request)
            samples.append(round(time.monotonic() - started_at, 3))
        print(method, response)
        durations[method] = min(samples)
    return max(
        durations.values()
    ) > 1, f"expected no wait for the closed chain; the fastest of 3 calls took {durations} s"


run_test(test_search)
