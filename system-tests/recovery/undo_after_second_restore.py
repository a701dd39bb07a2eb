"""P1, P4: undoing a recovery as documented loses certified epochs if the survivor has joined two histories during the halt.

All hosts lose power. host-0 lags and keeps its disk, that of host-1 is unavailable for a while, and that of host-2 is lost.
The operator runs steps 1 to 4 of docs/recovery.md, and then runs them again with a later backup. The disk of host-1 returns,
and the operator undoes the recovery before `accept-loss`.
With --crash there is one restore, and the hosts lose power again while the restored replicas catch up with the survivor.
With --control there is one restore and no second power loss.
"""

import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.client import TOKEN
from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.protocol import AUTOMATIC, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until

CHAIN_COUNT, HAS_CRASH = 2, "--crash" in sys.argv
TRANSFER_COUNT = 10


def list_diverged_replicas(network: Deployment):
    statuses = [status for chain in range(CHAIN_COUNT) for status in network.get_replica_statuses(chain)]
    return [status["node"] for status in statuses if "diverged" in status.get("role", "")]


def restore_hosts(network: Deployment, backup_directory):
    for name in HOSTS:
        network.copy_bundle(name)
        if (result := network.restore_host(name, backup_directory))[0] != 0:
            raise HarnessError(f"`host restore` on {name} failed: {result}")


def wait_until_halted(network: Deployment):
    """Starts the hosts, and stops them once every chain has halted."""
    network.restart_hosts()

    def is_halted(chain: int) -> bool:
        return "CHAIN_STOPPED" in str(network.get_balance_or_error(chain, 1, 1))

    if not poll_until(lambda: all(map(is_halted, range(CHAIN_COUNT))), 40):
        raise HarnessError("the restored network has not halted within 40 s")
    time.sleep(2)
    network.stop_hosts()


def crash_during_catch_up(network: Deployment):
    path = next(network.get_host_path("host-0", "data").glob("chain-0-*/data/history"))
    earlier_history = path.read_bytes()
    network.restart_hosts()
    poll_until(lambda: path.read_bytes() != earlier_history, 20, 0.002)
    time.sleep(float(sys.argv[sys.argv.index("--crash") + 1]))
    network.stop_hosts(signal_number=signal.SIGKILL)


def test_undone_recovery(network: Deployment) -> Verdict:
    network.create(chain_count=CHAIN_COUNT)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    network.run_checked("deploy", "backup", "--output-directory", "later-backup")
    if HAS_CRASH:
        outputs = [Output(1, network.wallets[3].address, TOKEN, 1, AUTOMATIC)] * 1000
        for _ in range(150):
            network.submit_operation(network.sign_operation(network.wallets[2], 0, outputs))
        time.sleep(2)
    network.stop_hosts(["host-0"], signal.SIGKILL)
    chains = range(CHAIN_COUNT)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda chain: network.send_transfers(chain, (chain + 1) % CHAIN_COUNT, TRANSFER_COUNT), chains))
    network.stop_hosts(signal_number=signal.SIGKILL)

    # Steps 1 to 4. The chains' data stays on host-0.
    moved_paths = [
        *network.get_host_path("host-0", "data").glob("aggregator-*"),
        network.get_host_path("host-1", "data"),
    ]
    for index, path in enumerate(moved_paths):
        path.rename(network.directory / f"original-{index}")
    network.delete_data("host-2")
    network.add_key("aggregator")
    restore_hosts(network, "backup")
    if HAS_CRASH and not IS_CONTROL:
        crash_during_catch_up(network)
    wait_until_halted(network)
    if not HAS_CRASH and not IS_CONTROL:
        network.delete_data("host-0", "aggregator-*")
        for name in HOSTS[1:]:
            network.delete_data(name)
        restore_hosts(network, "later-backup")
        wait_until_halted(network)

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
