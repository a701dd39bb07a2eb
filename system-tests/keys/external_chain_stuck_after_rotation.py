"""After a routine rotation of the aggregator's key, a distant external chain never certifies again.

The example chain has a round trip of 100 ms to its gateway, and a backlog of 22 transfers from each of
14 sources. HubClient fetches each checkpoint's retirement proof sequentially, inside one attempt of
21 s, and discards them all at that timeout. The epoch's input is already durable, so every restart repeats
this. The control rotates no key.
"""

import queue
import socket
import subprocess
import threading
import time
from contextlib import suppress
from urllib.parse import urlparse

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict

SOURCE_COUNT = 14
TRANSFERS_PER_SOURCE = 22
ONE_WAY_DELAY_SECONDS = 0.05


class LatencyProxy:
    """Delays each direction by ONE_WAY_DELAY_SECONDS, without a limit on bandwidth."""

    def __init__(self, gateway_url):
        self.target = ("127.0.0.1", urlparse(gateway_url).port)
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, server = self.listener.accept()[0], socket.create_connection(self.target)
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.SimpleQueue()
                threading.Thread(target=self.receive_chunks, args=(source, chunks), daemon=True).start()
                threading.Thread(target=self.send_chunks, args=(destination, chunks), daemon=True).start()

    def receive_chunks(self, source, chunks):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                chunks.put((time.monotonic() + ONE_WAY_DELAY_SECONDS, data))
        chunks.put(None)

    def send_chunks(self, destination, chunks):
        with suppress(OSError):
            while chunk := chunks.get():
                time.sleep(max(0, chunk[0] - time.monotonic()))
                destination.sendall(chunk[1])
            destination.shutdown(socket.SHUT_WR)


def test_external_chain_stuck_after_rotation(network: Devnet) -> Verdict:
    network.create(chain_count=SOURCE_COUNT)
    recipient = network.create_wallet("recipient.key")
    public_key = network.run_checked("member", "request", "--ledger-hash", "0" * 64)["public_key"]
    network.run_checked("operator", "admit-chain", "member/request.toml", "--output-file", "admission.bin")
    proxy = LatencyProxy(network.status["gateways"][0])

    def certify_epoch():
        command = [
            network.binary + "-example-chain", "--url", proxy.url, "--network", network.network_id,
            "--chain", str(SOURCE_COUNT), "--key-file", f"member/keys/{public_key}.key",
            "--data-directory", "example-data", "balance", "0:0",
        ]  # fmt: skip
        start_time = time.monotonic()
        result = subprocess.run(command, cwd=network.directory, timeout=100, capture_output=True, text=True)
        duration = time.monotonic() - start_time
        print(f"exit code {result.returncode} after {duration:.0f} s: {result.stdout}{result.stderr}".strip())
        return result.returncode

    if certify_epoch() != 0:
        raise HarnessError("the example chain did not certify its first epoch")
    for _ in range(TRANSFERS_PER_SOURCE):
        for source in range(SOURCE_COUNT):
            network.fund_wallet(recipient, chain=SOURCE_COUNT, issuer=source, amount=1)
    if not IS_CONTROL:
        key = network.run_checked("add-key", "aggregator", "--key-file", "next.key")["public_key"]
        network.run_checked("operator", "rotate-key", "aggregator", "--public-key", key)
    exit_codes = [certify_epoch(), certify_epoch()]
    records = sorted(path.name for path in (network.directory / "example-data").iterdir())
    return 0 in exit_codes, (
        f"expected one of two starts to certify epoch 2, got the exit codes {exit_codes} and the journal {records}"
    )


run_test(test_external_chain_stuck_after_rotation, Devnet)
