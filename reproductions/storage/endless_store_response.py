"""REP-13, OBJ-4: a store that answers a read with an endless body makes the replicas buffer all of it.

The body belongs to an error page, or with `--partial` to the requested range. The store stops after 1 GiB. With
--control it is healthy.
"""

import sys
import tempfile
import threading

from harness import IS_CONTROL, Cluster, Load, run_test, wait_until
from object_store_mock import ObjectStoreMock, RequestHandler

SETTINGS = "[settings.chain.replication]\noffload_delay_ms = 2000\n"
MAX_BODY_MIB = 1024
MAX_EXPECTED_MIB = 64
sent_sizes_mib: list[int] = []
sending_lock = threading.Lock()


class EndlessHandler(RequestHandler):
    def send_reply(self, status: int, body: bytes = b"", headers: tuple = ()) -> None:
        if status != 206 or IS_CONTROL or not sending_lock.acquire(blocking=False):
            sent_sizes_mib.extend([len(body) >> 20] if IS_CONTROL and status == 206 else [])
            return super().send_reply(status, body, headers)
        self.send_response(206 if "--partial" in sys.argv else 403)
        for name, value in [*headers, ("Content-Length", str(MAX_BODY_MIB << 20))]:
            self.send_header(name, value)
        self.end_headers()
        size_mib = 0
        try:
            while size_mib < MAX_BODY_MIB:
                self.wfile.write(b"x" * (1 << 20))
                size_mib += 1
        finally:
            sent_sizes_mib.append(size_mib)


def test_endless_response() -> tuple[bool, str]:
    store = ObjectStoreMock()
    store.RequestHandlerClass = EndlessHandler
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(2, SETTINGS + store.build_topology_table(directory, 2)) as cluster,
    ):
        cluster.start()
        load = Load(cluster, output_counts=(200,))
        size_mib, *_ = wait_until(lambda: sent_sizes_mib, 120, "the end of a response")
        load.stop()
        return size_mib < MAX_EXPECTED_MIB, f"expected under {MAX_EXPECTED_MIB} MiB to be read; got {size_mib} MiB"


run_test(test_endless_response)
