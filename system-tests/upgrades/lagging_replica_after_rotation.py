"""UPG-1, REC-8: after one ordinary rotation of the aggregator's key, a merely lagging replica of 0.2.0 stops its group.

No earlier recovery has run. host-2 is down for a while, and host-1 loses its disk at the upgrade.
--recovery  instead hosts 0 and 1 lose their disks, and the current release recovers from a backup of 0.2.0
--unflushed the rotation comes last, so no group has flushed since, and no disk is lost
--deposed   instead chain 0's sequencer stops with an uncommitted entry, and no disk is lost
--control   leaves the rotation out
"""

import os
import signal
import sys
import time

from harness.client import TOKEN
from harness.deployment import INITIAL_BALANCE, Deployment
from harness.firewall import run_nft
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


def depose_sequencer(network: Deployment):
    """Kills the host of chain 0's sequencer while that has an epoch that no follower has received."""
    sequencer, *followers = network.wait_for_leader("chain-0")
    addresses = (node.config["listen_address"].split(":") for node in followers)
    operation = network.sign_withdrawal(0, 1, 1)
    network.pin_gateway(next(node.name for node in network.list_nodes("gateway") if node.host == sequencer.host))
    run_nft(
        "add table inet faults",
        "add chain inet faults input { type filter hook input priority 0; }",
        *(f"add rule inet faults input ip daddr {ip} tcp dport {port} reject with tcp reset" for ip, port in addresses),
    )
    network.submit_operation(operation, 0.4)
    network.stop_hosts([sequencer.host], signal.SIGKILL)
    run_nft("delete table inet faults")
    network.pinned_gateway = None


def test_upgrade(network: Deployment) -> Verdict:
    current_binary, is_recovery = get_binary(), "--recovery" in sys.argv
    network.binary = get_released_binary("0.2.0")
    network.create()
    public_key = network.add_key("aggregator")
    for name in network.hosts:
        network.copy_bundle(name)
    network.restart_hosts()
    network.run_checked("deploy", "wait")
    is_unflushed, is_deposed = "--unflushed" in sys.argv, "--deposed" in sys.argv
    rotation = ("rotate-key", "aggregator", "--public-key", public_key)
    if not IS_CONTROL and not is_unflushed:
        network.run_operator(*rotation)
    network.send_transfers(0, 1, 3)
    if is_deposed:
        depose_sequencer(network)
    else:
        network.stop_hosts(["host-2"], signal.SIGKILL)
        send_load(network, 25 if is_recovery else 120)
    if not IS_CONTROL and is_unflushed:
        network.run_operator(*rotation, "--force")
    network.send_transfers(0, 1, 3)
    if is_recovery:
        network.run_checked("deploy", "backup", "--output-directory", "backup")
    network.stop_hosts(signal_number=signal.SIGKILL if is_unflushed else signal.SIGTERM)
    network.binary = current_binary
    if is_recovery:
        public_key = network.restore_network("backup", ("host-0", "host-1"))
        options = ("--public-key", public_key, "--deployment", "deployment", "--timeout-seconds", 30)
        log("accept-loss:", network.run_command("operator", "accept-loss", *options))
    else:
        if not is_unflushed and not is_deposed:
            network.delete_data("host-1")
        network.restart_hosts()
    log("deploy wait:", network.run_command("deploy", "wait", "--timeout-seconds", 30))
    log([network.describe_replicas(chain) for chain in (0, 1)])
    for path in network.directory.glob("machines/*/logs/*/node.log"):
        for line in path.read_text().splitlines():
            if "does not continue" in line or "copies its peers" in line:
                log(path.parent.name, line)
    balances = [network.get_balance_or_error(0, 0, 5), network.get_balance_or_error(1, 1, 5)]
    expected = [INITIAL_BALANCE - 6, INITIAL_BALANCE + 6]
    return balances == expected, f"expected the balances {expected} after the upgrade; got {balances}"


run_test(test_upgrade, Deployment)
