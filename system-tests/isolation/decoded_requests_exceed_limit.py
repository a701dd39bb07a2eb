"""ISO-6: one client's waiting requests hold many times its 256 MiB, because only their encoded size is counted.

Default settings. One chain is paused with SIGSTOP, so calls to it wait for 16 s. One client address sends CALL_COUNT valid
`ListHistory` requests of 4 MB, whose `kinds` repeats one value. With --control the 4 MB are one unknown field instead.
"""

import http.client
import signal
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness.client import RECIPIENTS
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.hosts import ADDRESS_PREFIX
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

CALL_COUNT = 60
MAX_GROWTH_MIB = 3 * 256
CLIENT_ADDRESS = f"{ADDRESS_PREFIX}200"


def build_request():
    wallet = RECIPIENTS[0].encode()
    field_tag, encoded_length = b"\x7a" if IS_CONTROL else b"\x1a", b"\x80\x92\xf4\x01"
    return b"\x08\x00\x12" + bytes([len(wallet)]) + wallet + field_tag + encoded_length + b"\x01" * 4_000_000


def send_request(address, body):
    connection = http.client.HTTPConnection(address, timeout=60, source_address=(CLIENT_ADDRESS, 0))
    connection.request("POST", "/buttonwood.v1.Buttonwood/ListHistory", body, {"content-type": "application/proto"})
    return connection.getresponse().status


def test_decoded_requests(network: Deployment) -> Verdict:
    network.generate(initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    gateway, body = network.get_node("gateway-0"), build_request()
    initial_mib = gateway.read_memory_mib()
    for node in network.list_replicas("chain-0"):
        node.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(CALL_COUNT) as pool:
        log(
            f"HTTP statuses: {dict(Counter(pool.map(send_request, [network.pinned_gateway] * CALL_COUNT, [body] * CALL_COUNT)))}"
        )
    growth_mib = gateway.read_memory_mib() - initial_mib
    return (
        growth_mib <= MAX_GROWTH_MIB,
        f"expected the gateway to grow by at most {MAX_GROWTH_MIB} MiB; got {growth_mib} MiB",
    )


run_test(test_decoded_requests, Deployment)
