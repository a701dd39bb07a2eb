"""BRF-2, REP-5: measures settlement while one link fault lasts.

Each argument is GROUP:PEERS:KIND:DIRECTION. The fault is between the leader of GROUP and PEERS, which is `peers`, `all`,
a prefix of node names, or `leader=GROUP`. A trailing `!` selects one of them. `--control` puts the fault on a follower.
"""

import asyncio
import os
import sys

from reproduction import TOKEN, Network, run_scenario
from cluster import HOST_ROLES
from link_faults import run_delay_queues
from network_faults import build_one_way_rules
from protocol import AUTOMATIC, Output, format_address
from workload import build_status_request

FAULT_SECONDS = int(os.environ.get("FAULT_SECONDS", 30))
OUTPUT_COUNT = int(os.environ.get("OUTPUT_COUNT", 40))
DESCRIPTIONS = [argument for argument in sys.argv[1:] if argument[0] != "-"] or ["chain-0:all:large:in"]
STATEMENTS = {
    "cut": "drop",
    "large": "meta length > 1200 drop",
    "medium": "meta length > 576 drop",
    "syn": "tcp flags syn drop",
    "reset": "reject with tcp reset",
    "loss10": "numgen random mod 100 < 10 drop",
    "loss30": "numgen random mod 100 < 30 drop",
    "loss50": "numgen random mod 100 < 50 drop",
    "rate20": "limit rate over 20 kbytes/second drop",
    "delay150": "meta mark set 150",
    "delay400": "meta mark set 400",
    "delay900": "meta mark set 900",
}
HOST_ROLES[:] = [["chain"]] * 4 + [["aggregator"]] * 3 + [["checker"]] * 3 + [["gateway", "relayer"]] * 3


async def measure_fault(network: Network, description: str) -> float:
    group, selection, kind, direction = description.split(":")
    cluster, get_time = network.cluster, network.history.get_time
    leader = await network.wait_for_leader(group)
    prefix = {"peers": group, "all": ""}.get(selection.rstrip("!"), selection.rstrip("!"))
    peers = [node for node in cluster.list_nodes(prefix) if node.host != leader.host]
    if prefix.startswith("leader="):
        peers = [await network.wait_for_leader(prefix.removeprefix("leader="))]
    if "--control" in sys.argv:  # The fault hits a follower instead.
        leader = next(node for node in reversed(cluster.list_nodes(f"{group}-")) if node != leader)
        peers = [node for node in peers if node.host != leader.host]
    rules = []
    for peer in peers[:1] if selection.endswith("!") else peers:
        rules += build_one_way_rules(leader, peer) if direction != "in" else []
        rules += build_one_way_rules(peer, leader) if direction != "out" else []
    durations, leaders, start = {}, [], get_time()

    async def settle_transfer(source: int) -> None:
        outputs = [
            Output(1 - source, format_address(network.random.randbytes(20)), TOKEN, 1, AUTOMATIC)
            for _ in range(OUTPUT_COUNT)
        ]
        operation, sent_at = await network.sign_outputs(source, *outputs), get_time()
        assert (call := await network.submit_operation(operation)).response, call.error
        receipt_seconds, request = get_time() - sent_at, build_status_request(operation)
        while (await network.fetch_response("GetTransferStatus", request))["stage"] != "STAGE_SETTLED":
            await asyncio.sleep(0.4)
        durations[round(sent_at - start)] = (source, round(receipt_seconds, 1), round(get_time() - sent_at, 1))

    tasks = []
    async with network.faults.apply_rules([rule.removesuffix("drop") + STATEMENTS[kind] for rule in rules]):
        while get_time() < start + FAULT_SECONDS:
            tasks.append(asyncio.create_task(settle_transfer(len(tasks) % 2)))
            current, _ = await asyncio.gather(cluster.find_leader(group), asyncio.sleep(1))
            name = current.name[-1] if current else None
            if not leaders or leaders[-1][1] != name:
                leaders.append((round(get_time() - start), name))
    await asyncio.wait_for(asyncio.gather(*tasks), 120)
    longest = max(item[2] for item in durations.values())
    slow = {time: item for time, item in sorted(durations.items()) if item[2] > 5}
    print(
        f"{description}: longest {longest} s, {len(slow)}/{len(tasks)} over 5 s, leaders {leaders}",
        list(slow.items())[:4],
        flush=True,
    )
    await asyncio.sleep(12)
    return longest


async def measure_faults(network: Network, _: bool) -> tuple[bool, str]:
    await (await asyncio.create_subprocess_exec("ip", "link", "set", "lo", "mtu", "1500")).wait()
    with run_delay_queues(network.cluster.directory, [150, 400, 900]):
        await asyncio.sleep(3)
        durations = [await measure_fault(network, argument) for argument in DESCRIPTIONS]
    return max(durations) <= 10, f"expected each transfer to settle within 10 s; the longest took {max(durations)} s"


run_scenario(measure_faults, cadence=os.environ.get("CADENCE", "adaptive"))
