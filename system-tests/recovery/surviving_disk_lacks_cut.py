"""H133: after two of three hosts are lost under load, the third one's disk holds a cut with every chain.

A round fails only if the aggregator has just frozen its state, so there are many.
The survivor runs on for 3 s and is then stopped, as in step 1 of docs/recovery.md. The aggregator flushes often.
With --control the survivor is killed together with the others.
"""

import signal
import time

from harness.deployment import LARGE_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.loads import WithdrawalLoad
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

CHAIN_COUNT = 6
ROUND_COUNT = 24
MAX_LOSS_MS = 2000
FLUSH_SETTINGS = "[settings.aggregator.replication]\nflush_interval_bytes = 2048\nmin_flush_interval_ms = 100\n"


def test_surviving_disk(network: Deployment) -> Verdict:
    network.create(CHAIN_COUNT, settings=FLUSH_SETTINGS, initial_balance=LARGE_BALANCE)
    failures = []
    for index in range(ROUND_COUNT):
        survivor = HOSTS[index % len(HOSTS)]
        load = WithdrawalLoad(network, range(CHAIN_COUNT), (1, 3))
        time.sleep(3 + 0.083 * index)
        network.stop_hosts([host for host in HOSTS if host != survivor or IS_CONTROL], signal.SIGKILL)
        load.stop(0)
        time.sleep(3)
        network.stop_hosts([survivor])
        disk = network.get_host_path(survivor, "data")
        options = ("--output-directory", "assembled", "--disk", disk, "--without-archive", "--dry-run")
        exit_code, report = network.run_command("deploy", "assemble-backup", *options)
        log(survivor, exit_code, [(it["lost_ms"], it["lacking_chains"]) for it in report.get("choices", [])] or report)
        choices = [it for it in report.get("choices", []) if not it["lacking_chains"] and it["lost_ms"] <= MAX_LOSS_MS]
        failures += [] if choices else [index]
        for host in HOSTS:
            network.start_host(host)
        network.run_checked("deploy", "wait")
    return not failures, f"expected a complete cut in each of {ROUND_COUNT} rounds; got none in the rounds {failures}"


run_test(test_surviving_disk, Deployment)
