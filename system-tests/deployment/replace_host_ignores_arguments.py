"""OPS-5: `replace-host` exits 0 as a repeat although its arguments differ, and ignores the corrected --public-address.

With --control the second command names the new host as the one to replace.
"""

import signal

from harness.deployment import Deployment
from harness.hosts import ADDRESS_PREFIX
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def test_corrected_command(network: Deployment) -> Verdict:
    network.create()
    network.stop_hosts(["host-2"], signal.SIGKILL)
    address, public_address = f"{ADDRESS_PREFIX}4", f"{ADDRESS_PREFIX}44"
    options = ("--name", "host-3", "--address", address, "--listen-address", address)
    network.run_checked("deploy", "replace-host", "host-2", *options)
    old_name = "host-3" if IS_CONTROL else "host-2"
    exit_code, result = network.run_command(
        "deploy", "replace-host", old_name, *options, "--public-address", public_address
    )
    log(exit_code, result)
    holds = exit_code != 0 or public_address in str(result["gateways"])
    return (
        holds,
        f"expected an error or a gateway at {public_address}; got exit code {exit_code} and {result.get('gateways')}",
    )


run_test(test_corrected_command, Deployment)
