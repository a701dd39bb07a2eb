"""REP-3: stalls that hit the disks of all three replicas at once must depose no leader.

Each disk of the group is frozen for STALL_SECONDS at a time. The cadence is fixed, unless `--adaptive` is given.
`--aggregator` selects that group, and `--load` adds transfers. `--control` freezes nothing.
"""

import asyncio
import os
import subprocess
import sys

if "IN_MOUNT_NAMESPACE" not in os.environ:
    os.environ["IN_MOUNT_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv])

from reproduction import TOKEN, Network, run_scenario
from cluster import Cluster, Host
from protocol import AUTOMATIC, Output

STALL_SECONDS = float(os.environ.get("STALL_SECONDS", 5))
GROUP = "aggregator" if "--aggregator" in sys.argv else "chain-0"
IMAGE_BYTES = 1 << 30
start_host = Cluster.start_host


def start_mounted_host(cluster: Cluster, host: Host) -> None:
    image, mount_point = host.directory / "disk.img", host.directory / "data"
    with image.open("wb") as file:
        file.truncate(IMAGE_BYTES)
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    mount_point.mkdir(exist_ok=True)
    subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
    image.unlink()
    (mount_point / "lost+found").rmdir()
    start_host(cluster, host)


Cluster.start_host = start_mounted_host


async def stall_disks(network: Network, is_control: bool) -> tuple[bool, str]:
    cluster, terms = network.cluster, []
    nodes = cluster.list_nodes(f"{GROUP}-")

    async def run_fsfreeze(option: str) -> None:
        commands = (["fsfreeze", option, node.host.directory / "data"] for node in nodes if not is_control)
        await asyncio.gather(*(asyncio.to_thread(subprocess.run, command, capture_output=True) for command in commands))

    async def record_term() -> None:
        text = (await cluster.fetch_monitoring(await network.wait_for_leader(GROUP), "metrics"))[1]
        terms.extend(float(line.split()[1]) for line in text.splitlines() if line.startswith("buttonwood_raft_term"))

    async def send_load() -> None:
        while "--load" in sys.argv:
            await network.submit_operation(
                await network.sign_outputs(0, Output(1, network.wallet.address, TOKEN, 1, AUTOMATIC))
            )

    load = asyncio.create_task(send_load())
    try:
        await record_term()
        for _ in range(int(60 / (STALL_SECONDS + 1))):
            await run_fsfreeze("--freeze")
            await asyncio.sleep(STALL_SECONDS)
            await run_fsfreeze("--unfreeze")
            await asyncio.sleep(network.random.uniform(0.5, 1.5))
            await record_term()
        for path in cluster.directory.glob(f"machines/*/logs/{GROUP}-*/node.log"):
            print(*(line + "\n" for line in path.read_text().splitlines() if "handing over" in line), end="")
    finally:
        load.cancel()
        await run_fsfreeze("--unfreeze")
        await cluster.close()
        for host in cluster.hosts:
            subprocess.run(["umount", "--lazy", host.directory / "data"])
    return len(set(terms)) == 1, f"expected one term, got {terms}"


run_scenario(stall_disks, cadence="adaptive" if "--adaptive" in sys.argv else "fixed")
