"""An in-memory S3 server with create-only writes and ranged reads. `mode` selects a failure."""

import threading
import time
from collections.abc import Callable, Iterable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path


class RequestHandler(BaseHTTPRequestHandler):
    server: "ObjectStoreMock"
    protocol_version = "HTTP/1.1"

    def log_message(self, *_: object) -> None:
        pass

    def send_reply(self, status: int, body: bytes = b"", headers: Iterable[tuple[str, str]] = ()) -> None:
        self.send_response(status)
        for name, value in [("ETag", '"1"'), ("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT"), *headers]:
            self.send_header(name, value)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def inject_failure(self) -> bool:
        time.sleep(self.server.delay_seconds)
        while self.server.mode == "silent":
            time.sleep(0.1)
        if self.server.mode == "unavailable":
            self.send_reply(503)
            return True
        return False

    def do_PUT(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.inject_failure():
            return
        if self.path in self.server.objects:
            return self.send_reply(412)
        body = self.server.transform_upload(self.path, body)
        self.server.objects[self.path] = bytes(len(body)) if self.server.mode == "altered" else body
        self.send_reply(200)

    def do_GET(self) -> None:
        self.server.read_count += 1
        if self.inject_failure():
            return
        contents = self.server.objects.get(self.path)
        if contents is None or self.server.mode == "missing":
            return self.send_reply(404)
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        if first >= len(contents):
            return self.send_reply(416)
        last = min(last, len(contents) - 1)
        body = contents[first : last + 1]
        body = body[::-1] if self.server.mode == "altered" else body
        self.send_reply(206, body, [("Content-Range", f"bytes {first}-{last}/{len(contents)}")])


class ObjectStoreMock(ThreadingHTTPServer):
    daemon_threads = True
    request_queue_size = 256

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.objects: dict[str, bytes] = {}
        self.mode, self.delay_seconds, self.read_count = "healthy", 0.0, 0
        self.transform_upload: Callable[[str, bytes], bytes] = lambda path, body: body
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: object) -> None:
        pass

    def build_topology_table(self, credentials_directory: Path, chain_count: int) -> str:
        for group in ["aggregator", *(f"chain-{chain}" for chain in range(chain_count))]:
            path = Path(credentials_directory, f"{group}.toml")
            path.write_text('access_key_id = "test"\nsecret_access_key = "test"\n')
            path.chmod(0o600)
        return (
            f'[object_store]\nendpoint = "http://127.0.0.1:{self.server_port}"\nregion = "test"\nbucket = "history"\n'
            f'prefix = "main"\ncredentials_directory = "{credentials_directory}"\n'
        )
