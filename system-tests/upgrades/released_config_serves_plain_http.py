"""A gateway with the configuration that release 0.1.0 generates serves plain HTTP on every interface.

The control adds `self_signed_tls`, as the upgrade's optional step says. Run it through run.py, which isolates that port.
"""

import http.client
import re
from urllib.parse import urlparse

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict


def test_released_config_serves_plain_http(network: Devnet) -> Verdict:
    network.create(chain_count=1)
    address = urlparse(network.status["gateways"][0]).netloc
    network.run_checked("devnet", "down")
    config_file = network.directory / ".devnet/nodes/gateway-0/node.toml"
    text, count = re.subn(r'(?<=public_listen_address = ")127\.0\.0\.1', "0.0.0.0", config_file.read_text())
    if count != 1:
        raise HarnessError(f"expected one public_listen_address in {config_file}, got {count}")
    config_file.write_text(text + ("\n[gateway]\nself_signed_tls = true\n" if IS_CONTROL else ""))
    network.start()
    connection = http.client.HTTPConnection(address, timeout=60)
    try:
        connection.request("GET", "/explorer/")
        status = connection.getresponse().status
    except (ConnectionResetError, http.client.BadStatusLine):
        status = None
    return status is None, f"expected no answer over plain HTTP, got the status {status}"


run_test(test_released_config_serves_plain_http, Devnet)
