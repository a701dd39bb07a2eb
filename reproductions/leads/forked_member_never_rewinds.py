#!/usr/bin/env python3
"""REC-13, REC-11: a member that adopts a recovery's registry halts for good if its first lost epoch cites a dropped entry.

As recovery/registry_fork_with_unreached_member.py, but the quota changes before the member's next epoch: right after
the backup, or with --member-down at any time while the member is stopped. With --control an epoch precedes the change.
"""

import shutil
import sys

from network import log, run_test, wait_until


def test_recovery(network, is_control):
    network.create()
    chain, hosts = network.admit_member()
    network.send_transfers(0, chain, 2)
    is_member_down = "--member-down" in sys.argv
    if is_member_down:
        network.stop_hosts(hosts)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    shutil.copytree(network.deployment, network.directory / "deployment-copy")
    if not is_control:
        network.run_operator("set-quota", 0, "--exits-per-second", 5000)
    if is_member_down:
        network.restart_hosts(hosts)
    network.send_transfers(0, chain, 3)
    if is_control:
        network.run_operator("set-quota", 0, "--exits-per-second", 5000)
        network.send_transfers(0, chain, 3)

    network.stop_hosts(hosts)
    shutil.rmtree(network.deployment)
    (network.directory / "deployment-copy").rename(network.deployment)
    network.recover_network("backup")
    network.restart_hosts(hosts)
    wait_until(lambda: network.run_operator("publish")["unreached_node_count"] == 0, 20)
    wait_until(lambda: network.get_balance_or_error(chain, 1, 5) == 2, 25)
    balance = network.get_balance_or_error(chain, 1, 5)
    log(network.describe_replicas(chain))
    return balance == 2, f"expected the member's chain to return to the cut, with the balance 2; got {balance}"


run_test(test_recovery)
