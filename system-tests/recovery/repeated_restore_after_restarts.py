"""Repeats `host restore` before `accept-loss`, after hosts have crashed during their first start. --control has no crash."""

import random
import signal
import time

from harness.deployment import Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def test_repeated_restore(network: Deployment) -> Verdict:
    network.create()
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    failures = []
    for index in range(14):
        network.restore_network("backup")
        for _ in range(0 if IS_CONTROL else random.randint(1, 3)):
            time.sleep(random.random() * 0.6)
            network.restart_hosts(random.sample(HOSTS, random.randint(1, 3)), signal.SIGKILL)
        time.sleep(2 if IS_CONTROL else random.random() * 2)
        network.stop_hosts(signal_number=signal.SIGKILL)
        for name in HOSTS:
            if network.restore_host(name, "backup")[0]:
                directory = next(network.get_host_path(name, "data").glob("aggregator-*/data"))
                log(index, name, sorted(path.name for path in directory.iterdir()))
                failures.append(index)
    return not failures, f"expected each repeat to succeed; got failures in the rounds {failures}"


run_test(test_repeated_restore, Deployment)
