"""Subscribers of chain 0's exits that read at a given rate and check only the framing, and a payout that gives them history."""

import asyncio
import json
import struct
from collections import Counter

import aiohttp

from harness.api import METHOD_PREFIX, encode_stream_message
from harness.client import RECIPIENTS, TOKEN
from harness.deployment import Deployment


def pay_rows(network: Deployment, row_count: int) -> int:
    """Pays `row_count` rows of 1 unit from chain 0 to chain 1 through gateway-1, and returns chain 0's height."""
    rows = [f"1,{RECIPIENTS[index % len(RECIPIENTS)]},{TOKEN},1" for index in range(row_count)]
    (network.directory / "payout.csv").write_text("\n".join(["destination,recipient,token,amount", *rows, ""]))
    target = ("--url", f"http://{network.get_node('gateway-1').public_address}", "--network", network.network_id)
    network.run_checked(
        *target, "transfer", "--key", "wallet-0.key", "--chain", 0, "--file", "payout.csv", max_seconds=200
    )
    return int(network.call_checked("GetCertificate", {"chain": 0})["certificate"]["header"]["height"])


class Subscribers:
    def __init__(self, network: Deployment) -> None:
        self.url = f"http://{network.pinned_gateway}{METHOD_PREFIX}SubscribeExits"
        self.byte_count = 0
        self.errors: Counter[str] = Counter()
        self.served_indexes: set[int] = set()
        self._tasks: list[asyncio.Task[None]] = []

    def add_subscriber(self, address_index: int, from_height: int, pause_seconds: float) -> None:
        """`address_index` selects the loopback source address. It sleeps for `pause_seconds` after each 64 KiB."""
        address = f"127.0.{42 + address_index // 250}.{address_index % 250 + 1}"
        self._tasks.append(
            asyncio.create_task(self._read_messages(len(self._tasks), address, from_height, pause_seconds))
        )

    async def stop(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _read_messages(self, index: int, address: str, from_height: int, pause_seconds: float) -> None:
        body = encode_stream_message({"chain": 0, "fromHeight": from_height, "encodedOnly": True})
        connector, headers = aiohttp.TCPConnector(local_addr=(address, 0)), {"content-type": "application/connect+json"}
        async with aiohttp.ClientSession(connector=connector, headers=headers) as session:
            async with session.post(self.url, data=body) as reply:
                while True:
                    flags, size = struct.unpack(">BI", await reply.content.readexactly(5))
                    if flags:
                        message = json.loads(await reply.content.readexactly(size))["error"]["message"]
                        self.errors["".join(it for it in message if not it.isdigit())[:100]] += 1
                        return
                    while size:
                        size -= len(chunk := await reply.content.readexactly(min(size, 65536)))
                        self.byte_count += len(chunk)
                        await asyncio.sleep(pause_seconds)
                    self.served_indexes.add(index)
