"""REP-6: one truncated log file makes a replica `diverged` for good, although both peers and its `history` file are intact.

Default settings. A follower that has caught up from a snapshot is killed, its log segment is cut to 4,096 bytes, and its
supervisor restarts it. `--control` cuts the segment to 0 bytes instead. `--deleted-files` deletes the segments and
`history` instead, or with `--control` only the segments.
"""

import asyncio
import os
import shutil
import sys
from contextlib import asynccontextmanager
from signal import SIGKILL

from reproduction import TOKEN, Network, run_scenario
from cluster import send_signal, wait_for_exit
from faults import pause_processes
from protocol import MANUAL, Output, format_address


@asynccontextmanager
async def stop_node(node):
    async with pause_processes(node.host.list_processes()[:1]):
        processes = node.list_processes()
        send_signal(processes, SIGKILL)
        await wait_for_exit(processes)
        yield


async def truncate_log(network: Network, is_control: bool) -> tuple[bool, str]:
    cluster, leader = network.cluster, await network.wait_for_leader("chain-0")
    node = next(node for node in cluster.list_nodes("chain-0-") if node != leader)
    outputs = [Output(1, format_address(network.random.randbytes(20)), TOKEN, 1, MANUAL) for _ in range(1000)]
    while (
        leader.state_directory / "data/log" / f"{0:020}.log"
    ).exists():  # Until the leader has purged its first entries.
        await network.submit_operation(await network.sign_outputs(0, *outputs))
        await asyncio.sleep(0.1)
    async with stop_node(node):
        shutil.rmtree(node.state_directory)
    await cluster.wait_until_ready([node])
    await asyncio.sleep(10)
    async with stop_node(node):
        segments = list(node.state_directory.glob("data/log/*.log"))
        if "--deleted-files" in sys.argv:
            for path in segments + ([] if is_control else [node.state_directory / "data/history"]):
                path.unlink()
        else:
            os.truncate(min(segments), 0 if is_control else 4096)
    for _ in range(30):
        await asyncio.sleep(1)
        status, text = await cluster.fetch_monitoring(node, "readyz")
        if status == 200:
            break
    return status == 200, f"expected {node.name} to be ready within 30 s; /readyz has {status} {text.strip()}"


run_scenario(truncate_log)
