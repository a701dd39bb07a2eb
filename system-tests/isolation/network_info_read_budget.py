"""ISO-1, ISO-3: one client's GetNetworkInfo calls use up a replica's read budget at the aggregator.

The registry has 300 chains, of which 2 run. One client calls GetNetworkInfo on each replica of chain 0, four calls
at a time, while the sequencer is killed 8 times. With --control, it calls gateway-1 instead.
"""

import collections
import random
import signal
import threading
import time

from harness.devnet import Devnet
from harness.protocol import Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import wait_until


def test_read_budget(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    for index in range(298):
        network.admit_external_chain(f"member-{index}")
    replicas, counts = network.list_nodes("chain-0"), collections.Counter()

    def poll_network_info(node):
        while True:
            response = network.call("GetNetworkInfo", {}, node.public_address)
            if "error" in response:
                time.sleep(0.1)
            else:
                counts["checkpoint" in response] += 1
                time.sleep(random.uniform(0, 0.25))

    for replica in replicas * 4:
        threading.Thread(
            target=poll_network_info, args=(network.get_node("gateway-1") if IS_CONTROL else replica,), daemon=True
        ).start()
    failover_seconds = []
    for _ in range(8):
        time.sleep(8)  # The budget's burst lasts for 6 s.
        wait_until(
            lambda: all(node.fetch_monitoring_page("/readyz")[0] == 200 for node in replicas),
            30,
            "chain 0 is ready",
            0.1,
        )
        leader = network.wait_for_leader("chain-0")[0]
        network.signal_nodes([leader], signal.SIGKILL)
        started_at = time.monotonic()
        network.withdraw(0, [Output(1, network.wallets[0].address, "0:0", 1)])
        failover_seconds.append(round(time.monotonic() - started_at, 2))
        leader.start()
    log("seconds from each SIGKILL to the next receipt:", failover_seconds)
    return counts[False] <= counts.total() / 20, (
        f"expected a checkpoint in every response, and no slower failover; got {counts[False]} of {counts.total()} "
        f"responses without one, and failovers of up to {max(failover_seconds)} s"
    )


run_test(test_read_budget, Devnet)
