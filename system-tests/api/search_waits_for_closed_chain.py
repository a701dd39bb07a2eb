"""OPS-15: searches do not wait for a closed chain.

Chain 2 is closed and its replicas are stopped, as for a member that has left. With --control they keep running.
"""

import os
import signal
import time

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_search(network: Devnet) -> Verdict:
    network.create_unsupervised(3)
    network.run_checked("operator", "close-chain", 2)
    network.signal_nodes([] if IS_CONTROL else network.list_nodes("chain-2"), signal.SIGKILL)
    wallet, durations = network.wallets[0].address, {}
    for method, request in (
        ("FindTransfers", {"transferId": os.urandom(16).hex()}),
        ("FindWallet", {"wallet": wallet}),
        ("ListUnclaimedTransfers", {"chain": 0, "wallet": wallet, "role": "WALLET_ROLE_RECIPIENT"}),
    ):
        samples = []
        for _ in range(3):
            started_at = time.monotonic()
            response = network.call(method, request)
            samples.append(round(time.monotonic() - started_at, 3))
        print(method, response)
        durations[method] = min(samples)
    return max(durations.values()) <= 1, (
        f"expected no wait for the closed chain; the fastest of 3 calls took {durations} s"
    )


run_test(test_search, Devnet)
