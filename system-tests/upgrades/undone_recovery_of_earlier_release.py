"""P1, P4, UPG-1: undoing a recovery as documented loses certified epochs if release 0.2.0 last used the original disks.

All hosts of a 0.2.0 network lose power, and the operator installs the current release to recover. host-0 keeps its disk,
that of host-1 is unavailable for a while, and that of host-2 is lost. After steps 1 to 4 of docs/recovery.md the disk of
host-1 returns, and the operator undoes the recovery. With --control the current release has used the disks.
"""

import json
import re
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until
from harness.workspace import get_binary, get_released_binary

CHAIN_COUNT = 6 if "--no-pause" in sys.argv else 2
TRANSFER_COUNT = 10


def list_diverged_replicas(network: Deployment):
    statuses = [status for chain in range(CHAIN_COUNT) for status in network.get_replica_statuses(chain)]
    return [status["node"] for status in statuses if "diverged" in status.get("role", "")]


def list_replicas_named_by_undecided(network: Deployment) -> list[str]:
    """Returns the replicas whose data an `undecided` replica tells the operator to move away."""
    nodes = []
    for path in network.directory.glob("machines/*/logs/*-replica-*/node.log"):
        if indexes := re.findall(r"undecided: .*? stop replicas (\[.*?\])", path.read_text()):
            nodes += [f"{path.parent.name[:-1]}{index}" for index in json.loads(indexes[-1])]
    return nodes


def test_undone_recovery(network: Deployment) -> Verdict:
    if not IS_CONTROL:
        network.binary = get_released_binary("0.2.0")
    network.create(chain_count=CHAIN_COUNT)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    if "--no-pause" not in sys.argv:
        network.stop_hosts(["host-0"], signal.SIGKILL)
    chains = range(CHAIN_COUNT)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda chain: network.send_transfers(chain, (chain + 1) % CHAIN_COUNT, TRANSFER_COUNT), chains))
    network.stop_hosts(signal_number=signal.SIGKILL)
    network.binary = get_binary()

    # Steps 1 to 4. The chains' data stays on host-0.
    moved_paths = [
        *network.get_host_path("host-0", "data").glob("aggregator-*"),
        network.get_host_path("host-1", "data"),
    ]
    for index, path in enumerate(moved_paths):
        path.rename(network.directory / f"original-{index}")
    network.delete_data("host-2")
    network.add_key("aggregator")
    for name in HOSTS:
        network.copy_bundle(name)
        if (result := network.restore_host(name, "backup"))[0] != 0:
            raise HarnessError(f"`host restore` on {name} failed: {result}")
    network.restart_hosts()
    if not poll_until(lambda: all("CHAIN_STOPPED" in str(network.get_balance_or_error(it, 1, 1)) for it in chains), 40):
        raise HarnessError("the restored network has not halted within 40 s")
    time.sleep(2)
    network.stop_hosts()

    # "To undo a recovery before accept-loss, stop every host, put the original directories back, and start the hosts."
    for index, path in enumerate(moved_paths):
        shutil.rmtree(path)
        (network.directory / f"original-{index}").rename(path)
    network.restart_hosts()
    time.sleep(8)
    # "Then stop each replica that reports diverged, move its data directory away, and start it."
    diverged = list_diverged_replicas(network)
    for path in network.directory.glob("machines/*/logs/aggregator-*/node.log"):
        diverged += [path.parent.name] * ("diverged" in path.read_text())
    diverged = sorted({*diverged, *list_replicas_named_by_undecided(network)})
    log("diverged:", [(node, network.get_node(node).host) for node in diverged])
    network.stop_hosts()
    for node in diverged:
        network.get_node(node).data_directory.rename(network.directory / f"diverged-{node}")
    network.restart_hosts()
    log("deploy wait:", network.run_command("deploy", "wait", "--timeout-seconds", 30))
    balances = {chain: network.get_balance_or_error(chain, 1, 3) for chain in chains}
    expected = INITIAL_BALANCE + TRANSFER_COUNT
    wrong = {chain: balance for chain, balance in balances.items() if balance != expected}
    return not wrong, f"expected the certified balance {expected} on every chain; got {wrong or 'it'}"


run_test(test_undone_recovery, Deployment)
