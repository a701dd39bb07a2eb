#!/usr/bin/env python3
"""OPS-5: `replace-host` exits 0 as a repeat although its arguments differ, and ignores the corrected --public-address.

With --control the second command names the new host as the one to replace.
"""

import signal

from network import log, run_test


def test_corrected_command(network, is_control):
    network.create()
    network.stop_hosts(["host-2"], signal.SIGKILL)
    address, public_address = f"{network.address_prefix}4", f"{network.address_prefix}44"
    options = ("--name", "host-3", "--address", address, "--listen-address", address)
    network.run_checked("deploy", "replace-host", "host-2", *options)
    old_name = "host-3" if is_control else "host-2"
    exit_code, result = network.run_command(
        "deploy", "replace-host", old_name, *options, "--public-address", public_address
    )
    log(exit_code, result)
    holds = exit_code != 0 or public_address in str(result["gateways"])
    return (
        holds,
        f"expected an error or a gateway at {public_address}; got exit code {exit_code} and {result.get('gateways')}",
    )


run_test(test_corrected_command)
