"""REC-8, REC-13: after a recovery onto three new hosts, a member that lacks a rotation of the operator's key never rejoins.

The member restores its hosts from the network's backup. With --survivor it keeps its disks, and is only down during the
rotation and the recovery. With --control the key is not rotated.
"""

import signal
import sys

from harness.deployment import Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log


def test_restored_member(network: Deployment) -> Verdict:
    network.create()
    chain, member_hosts = network.admit_member()
    network.send_transfers(0, chain, 3)
    network.run_checked("deploy", "backup", "--output-directory", "backup", "--member-chain", chain)
    if "--survivor" in sys.argv:
        network.stop_hosts(member_hosts)
    if not IS_CONTROL:
        network.run_operator("rotate-key", "operator")
    network.stop_hosts(network.hosts + member_hosts, signal.SIGKILL)
    for index, name in enumerate(HOSTS):
        network.replace_host(name, f"new-{index}", 30 + index)
    network.recover_network("backup")
    for name in member_hosts:
        if "--survivor" not in sys.argv:
            network.delete_data(name)
            if (result := network.restore_host(name, "backup"))[0] != 0:
                raise HarnessError(f"`host restore` on {name} failed: {result}")
        network.start_host(name)
    if network.get_balance_or_error(chain, 1, 90) != 3:
        log("operator publish:", network.run_operator("publish").get("unreached_nodes"))
    balance = network.get_balance_or_error(chain, 1, 10)
    return balance == 3, f"expected the balance 3 on the member's chain; got {balance}"


run_test(test_restored_member, Deployment)
