"""REC-3, REC-14, P1, P4: `restore` of one aggregator replica accepts a backup of the history that a recovery has discarded.

Order: `deploy backup`, three restarts of the hosts (each raises the Raft term), 100 transfers, `backup` of one aggregator
replica, a recovery from the network's backup, 20 certified credits, and `restore` of that one replica. The aggregator
flushes often, so that the replica's backup has a flush from after the cut, as it has on any network that has run for long.
With --default-settings there is no flush, and one restart.
With --control the replica's backup is taken before `deploy backup` instead.
"""

import sys
import time

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

CREDIT_COUNT = 20
NODE = "aggregator-replica-0"
FLUSH_SETTINGS = "[settings.aggregator.replication]\nflush_interval_bytes = 4096\nmin_flush_interval_ms = 100\n"


def describe_aggregator(network: Deployment):
    status = network.call_until_final("GetNetworkStatus", {}, 10)
    return f"problems={status.get('problems', [])}, error={status.get('error')}"


def is_aggregator_leader(network: Deployment, host):
    rows = network.run_command("deploy", "status")[1].get("hosts", [])
    return any(row["host"] == host and row["leads_aggregator"] for row in rows)


def test_restore(network: Deployment) -> Verdict:
    has_default_settings = "--default-settings" in sys.argv
    network.create(settings="" if has_default_settings else FLUSH_SETTINGS)
    host, config_file, state_directory, _ = network.locate_node(NODE)
    options = ("--config", config_file, "--state-directory", state_directory)
    if IS_CONTROL:
        network.run_checked("backup", *options, "--output-file", "replica.backup")
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    for _ in range(1 if has_default_settings else 3):
        network.restart_hosts()
        network.run_checked("deploy", "wait")
    network.send_transfers(0, 1, 100)
    if not IS_CONTROL:
        network.run_checked("backup", *options, "--output-file", "replica.backup")

    log("recovery:", network.recover_network("backup"))
    network.send_transfers(0, 1, CREDIT_COUNT)
    log("before the restore:", describe_aggregator(network))
    network.stop_hosts([host])
    network.delete_data(host, f"{NODE}/data")
    log("restore:", network.run_command("restore", "replica.backup", *options))
    network.start_host(host)
    time.sleep(10)
    # Restarts of the other hosts, one at a time and only while all nodes are ready, move the leadership.
    for name in HOSTS[1:] * 2:
        if (
            is_aggregator_leader(network, host)
            or network.run_command("deploy", "wait", "--timeout-seconds", 12)[0] != 0
        ):
            break
        log("restarting", name)
        network.restart_hosts([name])
    time.sleep(5)
    balance = network.get_balance_or_error(1, 1, 5)
    log("after the restore:", describe_aggregator(network))

    # The two replicas that were never restored must still hold every checkpoint.
    network.stop_hosts()
    network.delete_data(host, f"{NODE}/data")
    for name in HOSTS:
        network.start_host(name)
    final_balance = network.get_balance_or_error(1, 1, 15)
    log("with only the two other disks:", describe_aggregator(network))
    has_panicked = bool(network.list_crashes())
    expected_balance = INITIAL_BALANCE + CREDIT_COUNT
    return balance == final_balance == expected_balance and not has_panicked, (
        f"expected the balance {expected_balance} and no panic after restoring only {NODE}; got has_panicked={has_panicked}, "
        f"{balance}, and {final_balance} after deleting the restored data again"
    )


run_test(test_restore, Deployment)
