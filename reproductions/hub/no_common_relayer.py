"""REP-5, MON-3: two sequencers that reach different relayers exchange no transfer, and neither hands over.

Two links are cut: chain 0's sequencer to relayer-0, and chain 1's sequencer to relayer-1. All four
followers reach both relayers. With --control, only the first link is cut.
"""

import os
import time

from harness import IS_CONTROL, log, run_test, wait_until
from protocol import format_address

TIMEOUT_SECONDS = 75


def test_no_common_relayer(network):
    network.start(2)
    recipient = format_address(os.urandom(20))
    leaders = [network.find_leader(f"chain-{chain}") for chain in range(2)]
    links = [(leader, f"relayer-{chain}") for chain, leader in enumerate(leaders)][: 1 if IS_CONTROL else 2]
    network.block_connections(links + [link[::-1] for link in links])
    time.sleep(10)  # The rules drop only a client's packets, so its open connections have to time out.
    network.withdraw(0, [(1, recipient, "0:0", 5)])
    delay = wait_until(lambda: network.get_balance(1, recipient, "0:0") == 5, TIMEOUT_SECONDS, 0.5)
    log("sequencers before:", leaders, "after:", [network.find_leader(f"chain-{chain}") for chain in range(2)])
    log("status:", network.run_checked("status")["problems"])
    unready_count = sum(network.get_readiness(name)[0] != 200 for name in network.configs)
    got = f"no credit after {TIMEOUT_SECONDS} s" if delay is None else f"a credit after {delay:.1f} s"
    return (
        delay is None,
        f"expected the transfer to be credited; got {got}, and {unready_count} nodes whose /readyz fails",
    )


run_test(test_no_common_relayer)
