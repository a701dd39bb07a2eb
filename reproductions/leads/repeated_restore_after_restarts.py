#!/usr/bin/env python3
"""Repeats `host restore` before `accept-loss`, after hosts have crashed during their first start. --control has no crash."""

import random
import signal
import time

from network import HOSTS, log, run_test


def test_repeated_restore(network, is_control):
    network.create()
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    failures = []
    for index in range(14):
        network.restore_network("backup")
        for _ in range(0 if is_control else random.randint(1, 3)):
            time.sleep(random.random() * 0.6)
            network.restart_hosts(random.sample(HOSTS, random.randint(1, 3)), signal.SIGKILL)
        time.sleep(2 if is_control else random.random() * 2)
        network.stop_hosts(signal_number=signal.SIGKILL)
        for name in HOSTS:
            if network.restore_host(name, "backup")[0]:
                directory = next(network.get_host_path(name, "data").glob("aggregator-*/data"))
                log(index, name, sorted(path.name for path in directory.iterdir()))
                failures.append(index)
    return not failures, f"expected each repeat to succeed; got failures in the rounds {failures}"


run_test(test_repeated_restore)
