"""REP-13, OBJ-4: a store that answers a read with an endless body makes the replicas buffer all of it.

The body belongs to an error page, or with `--partial` to the requested range. The store stops after 1 GiB. With
--control it is healthy.
"""

import sys
import threading

from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.loads import WithdrawalLoad
from harness.object_store_mock import ObjectStoreMock, RequestHandler
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import wait_until

SETTINGS = "[settings.chain.replication]\noffload_delay_ms = 2000\n"
MAX_BODY_MIB = 1024
MAX_EXPECTED_MIB = 64
sent_sizes_mib: list[int] = []
sending_lock = threading.Lock()


class EndlessHandler(RequestHandler):
    def send_reply(self, status: int, body: bytes = b"", headers=()) -> None:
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


def test_endless_response(network: Deployment) -> Verdict:
    store = ObjectStoreMock()
    store.RequestHandlerClass = EndlessHandler
    network.generate(
        chain_count=2,
        settings=SETTINGS + store.build_topology_table(network.directory, 2),
        initial_balance=LARGE_BALANCE,
        log_filter=INFO_LOG_FILTER,
    )
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    load = WithdrawalLoad(network, output_counts=(200,))
    size_mib, *_ = wait_until(lambda: sent_sizes_mib, 120, "the end of a response")
    load.stop()
    return size_mib < MAX_EXPECTED_MIB, f"expected under {MAX_EXPECTED_MIB} MiB to be read; got {size_mib} MiB"


run_test(test_endless_response, Deployment)
