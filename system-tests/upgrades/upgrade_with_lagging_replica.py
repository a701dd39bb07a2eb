"""UPG-1, REC-8: a merely lagging replica of 0.2.0 makes its group report `diverged`. All settings are defaults.

No earlier recovery has run. host-2 is down for a while, and host-1 loses its disk at the upgrade.
--recovery  instead hosts 0 and 1 lose their disks, and the current release recovers from a backup of 0.2.0
--control   the same faults, on data of the current release
"""

import os
import signal
import sys
import time

from harness.client import TOKEN
from harness.deployment import INITIAL_BALANCE, Deployment
from harness.protocol import AUTOMATIC, Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.workspace import get_binary, get_released_binary


def send_load(network: Deployment, duration_seconds):
    deadline = time.time() + duration_seconds
    while time.time() < deadline:
        outputs = [Output(1, format_address(os.urandom(20)), TOKEN, 1, AUTOMATIC) for _ in range(1000)]
        network.submit_operation(network.sign_operation(network.wallets[2], 0, outputs))
        time.sleep(0.25)


def test_upgrade(network: Deployment) -> Verdict:
    current_binary, is_recovery = get_binary(), "--recovery" in sys.argv
    if not IS_CONTROL:
        network.binary = get_released_binary("0.2.0")
    network.create()
    network.send_transfers(0, 1, 3)
    network.stop_hosts(["host-2"], signal.SIGKILL)
    send_load(network, 25 if is_recovery else 120)
    network.send_transfers(0, 1, 3)
    if is_recovery:
        network.run_checked("deploy", "backup", "--output-directory", "backup")
    network.stop_hosts()
    network.binary = current_binary
    if is_recovery:
        public_key = network.restore_network("backup", ("host-0", "host-1"))
        options = ("--public-key", public_key, "--deployment", "deployment", "--timeout-seconds", 30)
        log("accept-loss:", network.run_command("operator", "accept-loss", *options))
    else:
        network.delete_data("host-1")
        network.restart_hosts()
    log("deploy wait:", network.run_command("deploy", "wait", "--timeout-seconds", 30))
    log([network.describe_replicas(chain) for chain in (0, 1)])
    for path in network.directory.glob("machines/*/logs/*/node.log"):
        for line in path.read_text().splitlines():
            if "does not continue" in line:
                log(path.parent.name, line)
    balances = [network.get_balance_or_error(0, 0, 5), network.get_balance_or_error(1, 1, 5)]
    expected = [INITIAL_BALANCE - 6, INITIAL_BALANCE + 6]
    return balances == expected, f"expected the balances {expected} after the upgrade; got {balances}"


run_test(test_upgrade, Deployment)
