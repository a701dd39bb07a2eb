"""F14: each message of a subscription fits gRPC's default limit, also for a large epoch that 0.3.0 has sealed.

EXIT_COUNT exits are submitted at once at the fixed cadence, so they fill at most two epochs of 0.3.0. With --control
the current release seals them.
"""

import http.client
import struct
from concurrent.futures import ThreadPoolExecutor

from harness.api import METHOD_PREFIX, encode_operation
from harness.deployment import Deployment
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary
from harness.workspace import get_binary, get_released_binary

SETTINGS = '[settings.chain]\nepoch_cadence = "fixed"\n'
EXIT_COUNT, OUTPUT_COUNT, MAX_MESSAGE_BYTES = 30_000, 1_000, 4 << 20
MAX_ONE_BYTE_VARINT = 127


def measure_first_message(gateway: str, height: int) -> int:
    """Returns the size of the first protobuf message of SubscribeExits for chain 0 from `height`."""
    if height > MAX_ONE_BYTE_VARINT:
        raise HarnessError(f"height {height} is above {MAX_ONE_BYTE_VARINT}")
    request = bytes([0x08, 0, 0x10, height])
    connection = http.client.HTTPConnection(gateway, timeout=60)
    body, headers = struct.pack(">BI", 0, len(request)) + request, {"content-type": "application/connect+proto"}
    connection.request("POST", f"{METHOD_PREFIX}SubscribeExits", body, headers)
    response = connection.getresponse()
    flags, size = struct.unpack(">BI", response.read(5))
    if flags:
        raise HarnessError(f"the subscription has ended with {response.read(size)!r}")
    connection.close()
    return int(size)


def test_large_epoch(network: Deployment) -> Verdict:
    network.binary = get_binary() if IS_CONTROL else get_released_binary("0.3.0")
    network.create(2, settings=SETTINGS)
    operations = [network.sign_random_withdrawal(0, OUTPUT_COUNT, MANUAL) for _ in range(EXIT_COUNT // OUTPUT_COUNT)]
    with ThreadPoolExecutor(len(operations)) as pool:
        results = list(pool.map(lambda it: network.call_checked("Submit", encode_operation(it), 120), operations))
    heights = {int(result["receipt"]["certificate"]["header"]["height"]) for result in results}
    network.binary = get_binary()
    network.restart_hosts()
    network.run_checked("deploy", "wait")
    size = max(measure_first_message(network.gateways[0], height) for height in heights)
    actual = f"a message of {size / 2**20:.1f} MiB, for {EXIT_COUNT} exits in {len(heights)} epochs"
    return size <= MAX_MESSAGE_BYTES, format_summary("at most 4 MiB", actual)


run_test(test_large_epoch, Deployment)
