"""REP-5, MON-3: two sequencers that reach different relayers exchange no transfer, and neither hands over.

Two links are cut: chain 0's sequencer to relayer-0, and chain 1's sequencer to relayer-1. All four
followers reach both relayers. With --control, only the first link is cut.
"""

import os
import time

from harness.devnet import Devnet
from harness.firewall import block_connections
from harness.protocol import Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import measure_wait

TIMEOUT_SECONDS = 75


def test_no_common_relayer(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    recipient = format_address(os.urandom(20))
    leaders = [network.wait_for_leader(f"chain-{chain}")[0] for chain in range(2)]
    links = [(leader, network.get_node(f"relayer-{chain}")) for chain, leader in enumerate(leaders)][
        : 1 if IS_CONTROL else 2
    ]
    block_connections(links + [link[::-1] for link in links])
    time.sleep(10)  # The rules drop only a client's packets, so its open connections have to time out.
    network.withdraw(0, [Output(1, recipient, "0:0", 5)])
    delay = measure_wait(lambda: network.try_get_balance(1, recipient, "0:0") == 5, TIMEOUT_SECONDS, 0.5)
    log("sequencers before:", leaders, "after:", [network.find_leader(f"chain-{chain}") for chain in range(2)])
    log("status:", network.run_checked("status")["problems"])
    unready_count = sum(node.fetch_monitoring_page("/readyz")[0] != 200 for node in network.list_nodes())
    got = f"no credit after {TIMEOUT_SECONDS} s" if delay is None else f"a credit after {delay:.1f} s"
    return delay is not None, (
        f"expected the transfer to be credited; got {got}, and {unready_count} nodes whose /readyz fails"
    )


run_test(test_no_common_relayer, Devnet)
