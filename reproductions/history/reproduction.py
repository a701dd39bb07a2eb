"""Common code of the reproduction scripts. It needs Linux, root, gcc, nft, and aiohttp, psutil and PyNaCl.

Each script runs in a network namespace of its own, with a deployment of ten loopback hosts.
"""

import asyncio
import os
import random
import sys
import tempfile
import traceback
from collections.abc import Awaitable, Callable
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().with_name("checker")))

from client import Client, encode_base64
from cluster import Cluster, ClusterError, Node
from network_faults import NetworkFaults
from protocol import Operation, Output, Wallet, encode_policy

from history import Call, History, Json

TOKEN = "0:0"


class Network:
    """A running cluster, and a wallet that has funds and is the token authority on every chain."""

    def __init__(self, directory: Path) -> None:
        self.random = random.Random()
        self.history = History()
        self.client = Client(self.history, self.random)
        binary = Path(os.environ["BUTTONWOOD_BINARY_DIRECTORY"], "buttonwood").resolve()
        self.cluster = Cluster(binary, directory, self.client, self.random)
        self.faults = NetworkFaults(self.cluster, self.random)
        self.wallet = Wallet(self.random.randbytes(32))

    async def start(self, chain_count: int, cadence: str) -> None:
        self.history.token_authority = self.wallet.address
        self.history.allocations = [(chain, self.wallet.address, TOKEN, 10**15) for chain in range(chain_count)]
        await self.faults.install_rules()
        await self.cluster.start(chain_count, cadence, False, os.environ.get("LOG_FILTER"))
        await self.cluster.wait_until_ready(self.cluster.list_nodes())

    async def fetch_response(self, method: str, request: Json) -> Json:
        call = await self.client.call_until_final(method, request)
        if call.response is None:
            raise ClusterError(f"{call} failed: {call.error}")
        return call.response

    async def sign_outputs(self, chain: int, *outputs: Output) -> Operation:
        valid_until_ms = int(self.history.start_time + 1800) * 1000
        network_id = bytes.fromhex(self.history.network_id)
        return self.wallet.sign_operation(network_id, chain, self.random.randbytes(16).hex(), valid_until_ms, outputs)

    async def submit_operation(self, operation: Operation) -> Call:
        return await self.client.call_until_final("Submit", {"encoded": encode_base64(operation.encode())})

    async def set_blocked_sources(self, chain: int, version: int, sources: list[int]) -> None:
        policy = encode_policy(version, sources, {})
        update = self.wallet.sign_policy(bytes.fromhex(self.history.network_id), chain, policy)
        await self.fetch_response("SetClaimPolicy", {"update": encode_base64(update)})

    async def run_operator_command(self, *arguments: object) -> Json:
        return await self.cluster.run_until_success("operator", *arguments, "--deployment", self.cluster.deployment)

    async def wait_for_leader(self, group: str) -> Node:
        while (leader := await self.cluster.find_leader(group)) is None:
            await asyncio.sleep(0.1)
        return leader


Scenario = Callable[[Network, bool], Awaitable[tuple[bool, str]]]


def run_scenario(scenario: Scenario, chain_count: int = 2, cadence: str = "adaptive") -> None:
    """`scenario` takes the network and whether it is the control. It returns whether the promise held, and a summary."""
    if "IN_PRIVATE_NAMESPACE" not in os.environ:
        os.environ["IN_PRIVATE_NAMESPACE"] = "1"
        script = 'ip link set lo up || exit 2; exec "$@"'
        os.execvp("unshare", ["unshare", "-n", "sh", "-c", script, "sh", sys.executable, *sys.argv])

    async def run_in_directory(directory: Path) -> tuple[bool, str]:
        network = Network(directory)
        try:
            async with asyncio.timeout(170):
                await network.start(chain_count, cadence)
                return await scenario(network, "--control" in sys.argv)
        finally:
            await network.cluster.close()
            await network.client.close()
            for path in directory.glob(f"machines/*/logs/{os.environ.get('PRINT_LOGS', 'none')}/node.log"):
                print(f"log of {path.parent.name}:\n{path.read_text()}")

    try:
        with tempfile.TemporaryDirectory(prefix="reproduction-") as directory:
            has_held, summary = asyncio.run(run_in_directory(Path(directory).resolve()))
    except Exception as error:
        traceback.print_exc()
        print(f"harness failure: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if has_held else 1)
