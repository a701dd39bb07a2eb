"""P1, P4: two original disks that return after `accept-loss` run on, if the backup is older than their history.

An earlier recovery from the same backup starts that history, so the two histories are siblings. With --control the
second recovery uses a backup that is made after the first.
"""

import shutil
import signal

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until

CHAIN, LOST_COUNT, KEPT_COUNT = 1, 20, 5


def test_late_return(network: Deployment) -> Verdict:
    network.create()
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    network.recover_network("backup")
    if IS_CONTROL:
        shutil.rmtree(network.directory / "backup")
        network.run_checked("deploy", "backup", "--output-directory", "backup")
    network.send_transfers(0, CHAIN, LOST_COUNT)
    network.stop_hosts(signal_number=signal.SIGKILL)
    for name in HOSTS[:2]:
        shutil.copytree(network.get_host_path(name, "data"), network.directory / f"original-{name}")
    log("recovery:", network.recover_network("backup"))
    network.send_transfers(0, CHAIN, KEPT_COUNT)

    network.stop_hosts()
    for name in HOSTS[:2]:
        shutil.rmtree(network.get_host_path(name, "data"))
        (network.directory / f"original-{name}").rename(network.get_host_path(name, "data"))
    network.restart_hosts()
    balances, expected = [], INITIAL_BALANCE + KEPT_COUNT

    def is_answer_wrong():
        balances.append(network.get_balance_or_error(CHAIN, 1, 2))
        return isinstance(balances[-1], int) and balances[-1] != expected

    has_wrong_answer = poll_until(is_answer_wrong, 20, 0.05)
    log("replicas:", replicas := network.describe_replicas(CHAIN))
    has_leader = any(replica[0].startswith("leader") for replica in replicas if isinstance(replica[0], str))
    log("a withdrawal:", str(network.submit_operation(network.sign_withdrawal(0, CHAIN, 1), 10))[:300])
    message = f"expected a stopped group, or the balance {expected}; got has_leader={has_leader} and {balances[-1]}"
    return not (has_wrong_answer or has_leader), message


run_test(test_late_return, Deployment)
