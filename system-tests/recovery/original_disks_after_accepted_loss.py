"""P1, P4: two original disks that return after `accept-loss` form a quorum, and settle on the discarded history.

With --control only one original disk returns.
"""

import shutil
import signal

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until

CHAIN = 1
LOST_COUNT = 20
KEPT_COUNT = 5


def test_late_return(network: Deployment) -> Verdict:
    network.create()
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    network.send_transfers(0, CHAIN, LOST_COUNT)
    network.stop_hosts(signal_number=signal.SIGKILL)
    returning_hosts = HOSTS[: 1 if IS_CONTROL else 2]
    for name in returning_hosts:
        shutil.copytree(network.get_host_path(name, "data"), network.directory / f"original-{name}")
    log("recovery:", network.recover_network("backup"))
    network.send_transfers(0, CHAIN, KEPT_COUNT)

    network.stop_hosts()
    for name in returning_hosts:
        shutil.rmtree(network.get_host_path(name, "data"))
        (network.directory / f"original-{name}").rename(network.get_host_path(name, "data"))
    for name in HOSTS:
        network.start_host(name)
    balances = []

    def is_answer_wrong():
        balances.append(network.get_balance_or_error(CHAIN, 1, 2))
        return isinstance(balances[-1], int) and balances[-1] != INITIAL_BALANCE + KEPT_COUNT

    has_wrong_answer = poll_until(is_answer_wrong, 20, 0.05)
    log("replicas:", network.describe_replicas(CHAIN))
    log("a withdrawal:", str(network.submit_operation(network.sign_withdrawal(0, CHAIN, 1)))[:300])
    return not has_wrong_answer, f"expected the balance {INITIAL_BALANCE + KEPT_COUNT} or an error; got {balances[-1]}"


run_test(test_late_return, Deployment)
