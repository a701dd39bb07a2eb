"""P5, ISO-1: one member holds hundreds of MiB of a checker's memory, although docs/isolation.md bounds it at 64 MiB a chain.

Each of its three replicas opens 4 of its 16 connections, and sends all but the last byte of a 48 MiB request on each.
With --control, the member uses one connection.
"""

import asyncio
import struct
import time

from harness.devnet import Devnet
from harness.lying_replica import FORMAT_VERSION, REQUEST, admit_lying_member, load_identity
from harness.node_tls import TlsStream
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

CHECKER_SERVICE_ID = 16
REQUEST_BYTES = 48 << 20
CONNECTIONS_PER_REPLICA = 4
TIMEOUT_SECONDS = 20
MAX_GROWTH_MIB = 256


async def open_request(address, config_file):
    config, key, record = load_identity(config_file)
    stream = TlsStream(*await asyncio.open_connection(*address.split(":")))
    await stream.connect(key)
    hello = struct.pack("<HH", FORMAT_VERSION, FORMAT_VERSION) + bytes.fromhex(config["network"]) + record
    hello += struct.pack("<BHB", 2, 0, CHECKER_SERVICE_ID)  # NodeId::Checker(0)
    stream.write_bytes(struct.pack("<H", len(hello)) + hello)
    assert (await stream.read_hello())[6] == 1, "the checker refused the handshake"
    stream.write_bytes(struct.pack("<IBQ", REQUEST_BYTES, REQUEST, 0))
    for size in [1 << 20] * 47 + [(1 << 20) - 1]:
        stream.write_bytes(bytes(size))
        await stream.writer.drain()
    return stream


def test_memory(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    _, config_files = admit_lying_member(network)

    def read_rss_mib():
        return network.get_node("checker-0").read_memory_mib("VmRSS")

    async def hold_requests():
        files = config_files[:1] if IS_CONTROL else config_files * CONNECTIONS_PER_REPLICA
        streams = [await open_request(network.get_node("checker-0").config["listen_address"], path) for path in files]
        log(f"{len(streams)} connections are idle; the checker has {read_rss_mib()} MiB")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while read_rss_mib() - initial_mib <= MAX_GROWTH_MIB and time.monotonic() < deadline:
            await asyncio.sleep(0.1)
        return read_rss_mib()

    initial_mib = read_rss_mib()
    growth_mib = asyncio.run(hold_requests()) - initial_mib
    return growth_mib <= MAX_GROWTH_MIB, (
        f"expected one chain to hold under {MAX_GROWTH_MIB} MiB of a checker; its RSS grew from {initial_mib} MiB by "
        f"{growth_mib} MiB"
    )


run_test(test_memory, Devnet)
