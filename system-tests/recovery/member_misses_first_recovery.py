"""REC-11, REC-13: a member that is down during two recoveries executes an operation that the first has voided.

With --control there is only one recovery.
"""

import signal
import time

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def test_two_recoveries(network: Deployment) -> Verdict:
    network.create()
    chain, member_hosts = network.admit_member()
    funding = network.sign_withdrawal(0, chain, 1000)
    network.submit_operation(funding)["receipt"]
    time.sleep(1)
    network.run_operator("pause-chain", chain)
    network.run_checked("deploy", "backup", "--output-directory", "first")
    time.sleep(3)
    operation = network.sign_operation(
        network.wallets[1], chain, [funding.outputs[0]._replace(destination=1, amount=700)]
    )
    log("while paused:", network.submit_operation(operation, 3))
    network.stop_hosts(member_hosts, signal.SIGKILL)
    log(network.recover_network("first"))
    if not IS_CONTROL:
        network.run_checked("deploy", "backup", "--output-directory", "second")
        log(network.recover_network("second"))
    network.run_operator("resume-chain", chain)
    network.restart_hosts(member_hosts)
    time.sleep(8)
    balances, expected = [network.get_balance(it, 1) for it in (chain, 1)], [1000, INITIAL_BALANCE]
    return balances == expected, f"expected the first cut's balances {expected}; got {balances}"


run_test(test_two_recoveries, Deployment)
