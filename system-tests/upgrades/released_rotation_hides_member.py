"""OPS-12, UPG-4: after an upgrade, a host that has lost its disk never learns a member that 0.1.0 admitted.

Release 0.1.0 admits the member and rotates the operator's key, without signing the
records again. With --control the key is not rotated. With --previous the upgrade is to 0.2.0.
"""

import signal
import sys

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until
from harness.workspace import get_binary, get_released_binary


def test_lost_records(network: Deployment) -> Verdict:
    network.binary = get_released_binary("0.1.0")
    network.create()
    chain, member_hosts = network.admit_member()
    network.send_transfers(0, chain, 3)
    if not IS_CONTROL:
        network.run_operator("rotate-key", "operator")
    network.binary = get_released_binary("0.2.0") if "--previous" in sys.argv else get_binary()
    network.restart_hosts(network.hosts + member_hosts)
    network.run_checked("deploy", "wait")
    network.run_operator("publish")
    network.send_transfers(0, chain, 1)

    network.stop_hosts(["host-0"], signal.SIGKILL)
    network.delete_data("host-0")
    network.start_host("host-0")
    log("deploy wait:", network.run_command("deploy", "wait"))
    request, results = {"chain": chain, "wallets": [network.wallets[1].address], "token": TOKEN}, []

    def has_balance():
        results.append(network.call("GetBalances", request, network.gateways[0]))
        return "error" not in results[-1]

    is_served = poll_until(has_balance, 100, 1)
    return is_served, f"expected the member's balance from the gateway of host-0 within 100 s; got {results[-1]}"


run_test(test_lost_records, Deployment)
