"""A TCP proxy that delays the submission of one transfer id, as a congested link can."""

import socket
import struct
import threading
import time
from contextlib import suppress
from urllib.parse import urlparse


class DelayingProxy:
    """Records the signing's valid_until_ms, and holds back its bytes until `release` is set."""

    def __init__(self, gateway_url: str, transfer_id: str, latency_seconds: float = 0) -> None:
        self.transfer_id = bytes.fromhex(transfer_id)
        self.target = ("127.0.0.1", urlparse(gateway_url).port)
        self.latency_seconds = latency_seconds
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.release = threading.Event()
        self.valid_until_ms = 0  # until the signing has arrived
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client, server = self.listener.accept()[0], socket.create_connection(self.target)
            for arguments in ((client, server, True), (server, client, False)):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source: socket.socket, destination: socket.socket, is_from_client: bool) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                id_offset = data.find(self.transfer_id) if is_from_client else -1
                if id_offset >= 0:
                    (self.valid_until_ms,) = struct.unpack_from("<Q", data, id_offset + 16)
                    self.release.wait()
                elif not is_from_client:
                    time.sleep(self.latency_seconds)
                destination.sendall(data)
                if id_offset >= 0:
                    # The client sent its next bytes later too.
                    time.sleep(0.2)
            destination.shutdown(socket.SHUT_WR)
