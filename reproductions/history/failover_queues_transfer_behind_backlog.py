"""ISO-9: transfers that are in flight when the destination's sequencer fails wait for the whole backlog.

Chain 1 unblocks a backlog of 60,000 exits, which it credits at the quota of 1,000 a second. Ten new transfers a second
are sent, and chain 1's sequencer is paused once, or with `--kill` killed. `--control` pauses a follower instead. `--fixed` selects that cadence.
"""

import asyncio
import sys
from signal import SIGKILL, SIGSTOP

from reproduction import TOKEN, Network, run_scenario
from cluster import send_signal
from protocol import AUTOMATIC, Output
from workload import build_status_request

CADENCE, DEADLINE_SECONDS = ("fixed", 30) if "--fixed" in sys.argv else ("adaptive", 10)


async def drain_backlog(network: Network, is_control: bool) -> tuple[bool, str]:
    get_time, output = network.history.get_time, Output(1, network.wallet.address, TOKEN, 1, AUTOMATIC)
    await network.set_blocked_sources(1, 1, [0])
    operations = [await network.sign_outputs(0, *[output] * 1000) for _ in range(60)]
    assert all(call.response for call in await asyncio.gather(*map(network.submit_operation, operations)))
    await network.run_operator_command("set-quota", 0, "--exits-per-second", 1000, "--burst-seconds", 1)
    await asyncio.sleep(7)
    await network.set_blocked_sources(1, 2, [])
    start, tasks, leader = get_time(), [], await network.wait_for_leader("chain-1")
    node = next(node for node in network.cluster.list_nodes("chain-1-") if (node == leader) != is_control)

    async def settle_transfer() -> tuple[float, float]:
        operation, sent_at = await network.sign_outputs(0, output), get_time()
        await network.submit_operation(operation)
        request = build_status_request(operation)
        while (await network.fetch_response("GetTransferStatus", request))["stage"] != "STAGE_SETTLED":
            await asyncio.sleep(1)
        return round(sent_at - start, 1), round(get_time() - sent_at, 1)

    for index in range(160):
        tasks.append(asyncio.create_task(settle_transfer()))
        if index == 80:
            send_signal(node.list_processes(), SIGKILL if "--kill" in sys.argv else SIGSTOP)
        await asyncio.sleep(0.1)
    print("claims:", (await network.fetch_response("GetNetworkStatus", {}))["chains"][1]["totalClaims"])
    results = await asyncio.gather(*tasks)
    late = [result for result in results if result[1] > DEADLINE_SECONDS]
    print("late transfers, as (time sent, duration):", late[:3], "...", late[3:][-2:])
    longest = max(duration for _, duration in results)
    return (
        not late,
        f"expected 160 new transfers within {DEADLINE_SECONDS} s each; {len(late)} were late, the longest took {longest} s",
    )


run_scenario(drain_backlog, 2, CADENCE)
