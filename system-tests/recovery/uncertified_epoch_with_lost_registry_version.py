"""REC-11, REC-13: a member executes a voided operation whose uncertified epoch names a lost registry version.

After the backup the operator pauses the member, which then commits an operation. The member is down during the recovery,
which uses the copy of `deployment` from the backup's time. --two adds a second recovery.
With --control the recovery uses the latest `deployment`.
"""

import shutil
import signal
import sys
import time

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def test_recovery(network: Deployment) -> Verdict:
    network.create()
    chain, member_hosts = network.admit_member()
    funding = network.sign_withdrawal(0, chain, 1000)
    network.submit_operation(funding)["receipt"]
    time.sleep(2)
    network.run_checked("deploy", "backup", "--output-directory", "first")
    copy = shutil.copytree(network.deployment, network.directory / "deployment-copy")
    network.run_operator("pause-chain", chain)
    time.sleep(3)
    operation = network.sign_operation(
        network.wallets[1], chain, [funding.outputs[0]._replace(destination=1, amount=700)]
    )
    network.submit_operation(operation, 2)
    log("while paused:", network.describe_replicas(chain))
    network.stop_hosts(member_hosts, signal.SIGKILL)
    if not IS_CONTROL:
        network.stop_hosts(signal_number=signal.SIGKILL)
        shutil.rmtree(network.deployment)
        copy.rename(network.deployment)
        for name in network.hosts:
            shutil.rmtree(network.get_host_path(name, "bundle"))
    log(network.recover_network("first"))
    if "--two" in sys.argv:
        network.run_checked("deploy", "backup", "--output-directory", "second")
        log(network.recover_network("second"))
    network.run_operator("resume-chain", chain)
    network.restart_hosts(member_hosts)
    time.sleep(20)
    log(network.describe_replicas(chain))
    balances, expected = [network.get_balance_or_error(it, 1, 20) for it in (chain, 1)], [1000, INITIAL_BALANCE]
    return balances == expected, f"expected the cut's balances {expected}; got {balances}"


run_test(test_recovery, Deployment)
