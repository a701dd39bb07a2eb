"""REC-13, REC-11: `accept-loss` reuses a registry version that an unreached member holds, so its chain never returns to the cut.

After the backup and the copy of `deployment`, the operator changes a quota. The member's hosts are stopped during
the recovery, and start again afterwards. With --control they run throughout.
"""

import shutil
import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until


def test_recovery(network: Deployment) -> Verdict:
    network.create()
    chain, member_hosts = network.admit_member()
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    shutil.copytree(network.deployment, network.directory / "deployment-copy")
    network.send_transfers(0, chain, 3)
    network.run_operator("set-quota", 0, "--exits-per-second", 5000)

    if not IS_CONTROL:
        network.stop_hosts(member_hosts)
    shutil.rmtree(network.deployment)
    (network.directory / "deployment-copy").rename(network.deployment)
    log("recovery:", network.recover_network("backup"))
    if not IS_CONTROL:
        network.restart_hosts(member_hosts)

    time.sleep(3)
    log("publish:", network.run_operator("publish"))
    poll_until(lambda: network.get_balance_or_error(chain, 1, 5) == 0, 85)  # A node fetches a change within 80 s.
    balance = network.get_balance_or_error(chain, 1, 20)
    log(network.describe_replicas(chain))
    log("status:", network.call_checked("GetNetworkStatus", {})["chains"][chain].get("problems"))
    return balance == 0, f"expected the member's chain to return to the cut, with the balance 0; got {balance}"


run_test(test_recovery, Deployment)
