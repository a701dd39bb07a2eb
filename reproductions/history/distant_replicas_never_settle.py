"""BRF-2: at a round trip of 600 ms between all hosts, leaders keep dropping their role and transfers stop settling.

No packet is lost and no process is signalled. `--control` has the same delay, with `heartbeat_interval_ms` 1,500 and
`election_timeout_ms` 3,000. It needs `iptables` with the NFQUEUE target.
"""

import asyncio
import sys
from itertools import combinations

from reproduction import TOKEN, Network, run_scenario
from cluster import Cluster
from link_faults import build_link_rules, run_delay_queues
from protocol import AUTOMATIC, Output
from workload import build_status_request

DELAY_MS = 300
if "--control" in sys.argv:
    settings = "heartbeat_interval_ms = 1500\nelection_timeout_ms = 3000\n"
    tables = "".join(f"[settings.{role}.replication]\n{settings}" for role in ("chain", "aggregator"))
    build_topology = Cluster._build_topology
    Cluster._build_topology = lambda *arguments: build_topology(*arguments) + tables


async def delay_links(network: Network, _: bool) -> tuple[bool, str]:
    async def settle_transfer(source: int) -> None:
        operation = await network.sign_outputs(source, Output(1 - source, network.wallet.address, TOKEN, 1, AUTOMATIC))
        await network.submit_operation(operation)
        request = build_status_request(operation)
        while (await network.fetch_response("GetTransferStatus", request))["stage"] != "STAGE_SETTLED":
            await asyncio.sleep(0.2)

    pairs = [pair for pair in combinations(network.cluster.list_nodes(), 2) if pair[0].host != pair[1].host]
    rules = [rule for pair in pairs for rule in build_link_rules(*pair, f"meta mark set {DELAY_MS}")]
    await asyncio.sleep(3)
    with run_delay_queues(network.cluster.directory, [DELAY_MS]):
        async with network.faults.apply_rules(rules):
            tasks = []
            for index in range(20):
                tasks.append(asyncio.create_task(settle_transfer(index % 2)))
                await asyncio.sleep(2)
            await asyncio.sleep(40)
            unsettled_count = sum(task.cancel() for task in tasks)
    return not unsettled_count, f"expected 20 transfers to settle within 40 s of the last; {unsettled_count} did not"


run_scenario(delay_links)
