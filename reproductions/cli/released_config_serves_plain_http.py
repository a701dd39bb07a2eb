"""A gateway with the configuration that release 0.1.0 generates serves plain HTTP on every interface.

The control adds `self_signed_tls`, as the upgrade's optional step says. Run it through run.py, which isolates that port.
"""

import http.client
import re
from urllib.parse import urlparse

from devnet import Devnet, HarnessError, run_main


def run_test(is_control: bool) -> tuple[bool, str]:
    with Devnet(chain_count=1) as devnet:
        address = urlparse(devnet.status["gateways"][0]).netloc
        devnet.run_checked("devnet", "down")
        config_file = devnet.directory / ".devnet/nodes/gateway-0/node.toml"
        text, count = re.subn(r'(?<=public_listen_address = ")127\.0\.0\.1', "0.0.0.0", config_file.read_text())
        if count != 1:
            raise HarnessError(f"expected one public_listen_address in {config_file}, got {count}")
        config_file.write_text(text + ("\n[gateway]\nself_signed_tls = true\n" if is_control else ""))
        devnet.start_nodes()
        connection = http.client.HTTPConnection(address, timeout=60)
        try:
            connection.request("GET", "/explorer/")
            status = connection.getresponse().status
        except (ConnectionResetError, http.client.BadStatusLine):
            status = None
        return status is None, f"expected no answer over plain HTTP, got the status {status}"


run_main(run_test, __doc__)
