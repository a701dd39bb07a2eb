"""REC-13, REC-11: a member that adopts a recovery's registry halts for good if its first lost epoch cites a dropped entry.

As recovery/registry_fork_with_unreached_member.py, but the quota changes before the member's next epoch: right after
the backup, or with --member-down at any time while the member is stopped. With --control an epoch precedes the change.
With --uncertified its only lost epoch is an uncertified withdrawal.
"""

import shutil
import sys

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.protocol import AUTOMATIC, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until


def test_recovery(network: Deployment) -> Verdict:
    network.create()
    chain, hosts = network.admit_member()
    network.send_transfers(0, chain, 2)
    is_member_down = "--member-down" in sys.argv
    if is_member_down:
        network.stop_hosts(hosts)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    shutil.copytree(network.deployment, network.directory / "deployment-copy")
    if not IS_CONTROL:
        change = ("pause-chain", chain) if "--uncertified" in sys.argv else ("set-quota", 0, "--exits-per-second", 5000)
        network.run_operator(*change)
    if is_member_down:
        network.restart_hosts(hosts)
    if "--uncertified" in sys.argv and not IS_CONTROL:
        # Its sequencer takes the new version only with the aggregator's next view.
        network.restart_hosts(hosts)
        # A paused chain commits epochs, but gets no certificate. The recovery drops the pause too.
        outputs = [Output(0, network.wallets[2].address, TOKEN, 1, AUTOMATIC)]
        log(network.submit_operation(network.sign_operation(network.wallets[1], chain, outputs), 3))
    else:
        network.send_transfers(0, chain, 3)
    if IS_CONTROL:
        network.run_operator("set-quota", 0, "--exits-per-second", 5000)
        network.send_transfers(0, chain, 3)

    network.stop_hosts(hosts)
    shutil.rmtree(network.deployment)
    (network.directory / "deployment-copy").rename(network.deployment)
    network.recover_network("backup")
    network.restart_hosts(hosts)
    poll_until(lambda: network.run_operator("publish")["unreached_node_count"] == 0, 20)
    poll_until(lambda: network.get_balance_or_error(chain, 1, 5) == 2, 25)
    balance = network.get_balance_or_error(chain, 1, 5)
    log(network.describe_replicas(chain))
    return balance == 2, f"expected the member's chain to return to the cut, with the balance 2; got {balance}"


run_test(test_recovery, Deployment)
