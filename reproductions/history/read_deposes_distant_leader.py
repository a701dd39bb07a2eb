"""ISO-3, BRF-2: a read makes a healthy leader give up its role if its quorum's confirmation takes over 750 ms.

The links between the aggregator's replicas get a one-way delay of DELAY_MS, far below the election timeout, and lose
nothing. One client calls GetNetworkStatus twice a second. `--control` has the same delay and no reads.
It needs `iptables` with the NFQUEUE target.
"""

import asyncio
import os
from itertools import combinations, pairwise

from reproduction import Network, run_scenario
from decoding import Reader
from link_faults import build_link_rules, run_delay_queues

DELAY_MS = int(os.environ.get("DELAY_MS", 300))
os.environ["LOG_FILTER"] = "info,openraft=off"


async def read_status(network: Network, is_control: bool) -> tuple[bool, str]:
    cluster, client = network.cluster, network.client

    def count_role_changes() -> int:
        paths = cluster.directory.glob("machines/*/logs/aggregator-*/node.log")
        return sum(path.read_text().count('"role changed"') for path in paths)

    pairs = combinations(cluster.list_nodes("aggregator"), 2)
    rules = [rule for pair in pairs for rule in build_link_rules(*pair, f"meta mark set {DELAY_MS}")]
    await asyncio.sleep(3)
    with run_delay_queues(cluster.directory, [DELAY_MS]):
        async with network.faults.apply_rules(rules):
            await asyncio.sleep(10)  # The start of the delay may cause an election.
            initial_count = count_role_changes()
            async with asyncio.TaskGroup() as tasks:
                for _ in range(80):
                    if not is_control:
                        tasks.create_task(client.call(client.choose_gateway(), "GetNetworkStatus", {}))
                    await asyncio.sleep(network.random.uniform(0, 1))
            change_count = count_role_changes() - initial_count
    await asyncio.sleep(4)
    page = await network.fetch_response("ListCertificates", {"chain": 0, "order": "ORDER_OLDEST_FIRST"})
    times_ms = [Reader(epoch["encodedCertificate"]).read_certificate().checkpoint.time_ms for epoch in page["epochs"]]
    max_gap_seconds = max(end - start for start, end in pairwise(times_ms)) / 1000
    error_count = sum(bool(call.error) for call in network.history.calls)
    return change_count == 0, (
        f"expected no change of an aggregator replica's role at a round trip of {2 * DELAY_MS} ms; got {change_count}, "
        f"{error_count} failed reads, and up to {max_gap_seconds:.1f} s between two certificates of chain 0"
    )


run_scenario(read_status)
