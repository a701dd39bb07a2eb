#!/usr/bin/env python3
"""UPG-3: release 0.1.0 does not refuse an upgraded data directory. It changes its files, and panics.

After the upgrade, the hosts start with the executable in BUTTONWOOD_RELEASED_DIRECTORY. With --control they were never upgraded.
"""

from network import get_binary, log, run_test, wait_until


def test_released_node(network, is_control):
    released_binary = network.binary = get_binary("BUTTONWOOD_RELEASED_DIRECTORY")
    network.create()
    if not is_control:
        network.binary = get_binary()
    network.restart_hosts()
    network.run_checked("deploy", "wait")
    network.send_transfers(0, 1, 5)
    network.binary = released_binary
    network.restart_hosts()

    def list_panics():
        return [line for line in network.list_crashes() if "panicked at" in line]

    panics = wait_until(list_panics, 10)
    log(panics[:3])
    return not panics, f"expected each node to run or to refuse its data by version; got {len(panics)} panics"


run_test(test_released_node)
