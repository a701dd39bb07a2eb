"""P1, REC-3: two disks that a recovery by 0.2.0 discarded overwrite the third at the first start after the upgrade.

They have later terms, and have purged the log entries that the third could be compared with.
With --control the recovered disks stay in place.
"""

import os
import shutil

from harness.client import TOKEN
from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.protocol import MANUAL, Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.workspace import get_binary, get_released_binary

CREDIT_COUNT = 2
OPERATION_COUNT = 600  # Fills several log segments.
SETTINGS = "[settings.chain.replication]\nflush_interval_bytes = 1\nmin_flush_interval_ms = 0\nretained_log_bytes = 1\n"


def test_upgrade(network: Deployment) -> Verdict:
    network.binary = get_released_binary("0.2.0")
    network.create(settings=SETTINGS)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    for _ in range(3):
        network.restart_hosts()
        network.run_checked("deploy", "wait")
    for _ in range(OPERATION_COUNT):
        outputs = [Output(0, format_address(os.urandom(20)), TOKEN, 1, MANUAL) for _ in range(1000)]
        network.submit_operation(network.sign_operation(network.wallets[2], 1, outputs))["receipt"]
    network.stop_hosts()
    paths = [network.get_node(f"chain-1-replica-{index}").data_directory for index in range(3)]
    for index, path in enumerate(paths[:2]):
        shutil.copytree(path, network.directory / f"discarded-{index}")
    network.recover_network("backup")
    network.send_transfers(0, 1, CREDIT_COUNT)

    network.stop_hosts()
    for index, path in enumerate([] if IS_CONTROL else paths[:2]):
        shutil.rmtree(path)
        (network.directory / f"discarded-{index}").rename(path)
    network.binary = get_binary()
    network.restart_hosts(HOSTS)
    log(network.get_balance_or_error(1, 1, 20), network.describe_replicas(1))

    # The third disk alone must still hold every credit.
    network.stop_hosts()
    for path in paths[:2]:
        shutil.rmtree(path)
    network.restart_hosts()
    balance, expected = network.get_balance_or_error(1, 1, 20), INITIAL_BALANCE + CREDIT_COUNT
    return balance == expected, f"expected the balance {expected} on the third disk; got {balance}"


run_test(test_upgrade, Deployment)
