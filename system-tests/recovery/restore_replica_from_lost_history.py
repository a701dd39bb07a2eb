"""REC-3, P1, P4: `restore` of one replica accepts a backup from the history that a recovery has discarded.

Order: `deploy backup`, three restarts of the hosts (each raises the Raft term), 16 s of load, `backup` of one
replica of chain 1, a recovery from the network's backup, 20 certified credits, and `restore` of that one replica.
With --control the replica's backup is taken before `deploy backup` instead.
With --flush there is no restart, and the replicas flush often, so the backup's flushed state is after the cut.
With --upgrade release 0.2.0 runs until just before that `restore`.
With --upgrade --idle, the chain makes no epoch between the upgrade and that `restore`.
With --upgrade --in-place, the restored replica is in place at the first start after the upgrade. The group may then stop.
"""

import os
import sys
import time
import tomllib

from harness.client import TOKEN
from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.protocol import MANUAL, Output, format_address
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until
from harness.workspace import get_binary, get_released_binary

CHAIN = 1
CREDIT_COUNT = 20
FLUSH_SETTINGS = "[settings.chain.replication]\nflush_interval_bytes = 4096\nmin_flush_interval_ms = 100\n"


def write_until_flushed(network: Deployment):
    """Writes over flush_interval_bytes, for longer than min_flush_interval_ms, at their default values."""
    deadline = time.time() + 16
    while time.time() < deadline:
        outputs = [Output(0, format_address(os.urandom(20)), TOKEN, 1, MANUAL) for _ in range(1000)]
        network.submit_operation(network.sign_operation(network.wallets[2], CHAIN, outputs))


def test_restore(network: Deployment) -> Verdict:
    has_flushes = "--flush" in sys.argv
    if "--upgrade" in sys.argv:
        network.binary = get_released_binary("0.2.0")
    network.create(settings=FLUSH_SETTINGS if has_flushes else "")
    config = tomllib.loads(network.get_node(f"chain-{CHAIN}-replica-0").config_file.read_text())
    index = config["chain"]["replication"]["preferred_leader"]
    node = f"chain-{CHAIN}-replica-{index}"
    host, config_file, state_directory, _ = network.locate_node(node)
    options = ("--config", config_file, "--state-directory", state_directory)
    if IS_CONTROL:
        network.run_checked("backup", *options, "--output-file", "replica.backup")
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    for _ in range(0 if has_flushes else 3):
        network.restart_hosts()
        network.run_checked("deploy", "wait")
    if has_flushes:
        network.send_transfers(0, CHAIN, 15)
    else:
        write_until_flushed(network)
    if not IS_CONTROL:
        network.run_checked("backup", *options, "--output-file", "replica.backup")

    log("recovery:", network.recover_network("backup"))
    network.send_transfers(0, CHAIN, CREDIT_COUNT)
    is_in_place = "--in-place" in sys.argv
    if "--upgrade" in sys.argv and not is_in_place:
        network.binary = get_binary()
        network.restart_hosts()
        network.run_checked("deploy", "wait")
        if "--idle" not in sys.argv:
            network.submit_operation(network.sign_withdrawal(CHAIN, 0, 1))["receipt"]
    log("before the restore:", network.describe_replicas(CHAIN))
    stopped_hosts = HOSTS if is_in_place else [host]
    network.stop_hosts(stopped_hosts)
    network.delete_data(host, f"{node}/data")
    log("restore:", network.run_command("restore", "replica.backup", *options))
    network.binary = get_binary()
    for name in stopped_hosts:
        network.start_host(name)
    poll_until(lambda: network.get_replica_statuses(CHAIN)[index].get("role", "").startswith("leader"), 35, 1)
    balance = network.get_balance_or_error(CHAIN, 1, 10)
    log("after the restore:", replicas := network.describe_replicas(CHAIN))
    has_stopped = is_in_place and not IS_CONTROL and isinstance(balance, str) and "diverged" in str(replicas)

    # The two replicas that were never restored must still hold every credit.
    network.stop_hosts()
    network.delete_data(host, f"{node}/data")
    for name in HOSTS:
        network.start_host(name)
    final_balance = network.get_balance_or_error(CHAIN, 1, 20)
    log("with only the two other disks:", network.describe_replicas(CHAIN))
    log_lines = (
        (network.get_host_path(host, "logs") / node / "node.log").read_text().splitlines()
        if network.list_crashes()
        else []
    )
    panic_lines = [line for line in log_lines if line.startswith("{") and "panic" in line]
    log("panics of the restored replica:", panic_lines[:1])
    expected_balance = INITIAL_BALANCE + CREDIT_COUNT
    is_correct = (has_stopped or balance == expected_balance) and final_balance == expected_balance
    return is_correct and not network.list_crashes(), (
        f"expected the balance {expected_balance} and no panic after restoring only {node}; got {len(panic_lines)} panics, {balance}, "
        f"and {final_balance} after deleting the restored data again"
    )


run_test(test_restore, Deployment)
