"""P1, UPG-1: two original disks that 0.2.0 last used cannot undo a recovery before `accept-loss`.

All three replicas report `diverged`, so the documented undo moves the originals away. With --control the current release
has used the disks.
"""

import shutil
import signal
import time

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until
from harness.workspace import get_binary, get_released_binary

TRANSFER_COUNT = 10


def test_undone_recovery(network: Deployment) -> Verdict:
    if not IS_CONTROL:
        network.binary = get_released_binary("0.2.0")
    network.create()
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    network.send_transfers(0, 1, TRANSFER_COUNT)
    network.stop_hosts(signal_number=signal.SIGKILL)
    for name in HOSTS[:2]:
        shutil.copytree(network.get_host_path(name, "data"), network.directory / f"original-{name}")
    network.binary = get_binary()
    network.restore_network("backup")
    if not poll_until(lambda: all("CHAIN_STOPPED" in str(network.get_balance_or_error(it, 1, 1)) for it in (0, 1)), 40):
        raise HarnessError("the restored network has not halted within 40 s")
    time.sleep(2)
    network.stop_hosts()
    for name in HOSTS[:2]:
        shutil.rmtree(network.get_host_path(name, "data"))
        (network.directory / f"original-{name}").rename(network.get_host_path(name, "data"))
    network.restart_hosts()
    log(network.get_balance_or_error(1, 1, 15))
    roles = {network.get_node(it["node"]).host: it["role"] for it in network.get_replica_statuses(1) if "role" in it}
    log(roles)
    diverged_hosts = sorted(name for name, role in roles.items() if "diverged" in role)
    # "Then stop each replica that reports diverged, move its data directory away, and start it."
    network.stop_hosts(diverged_hosts)
    for name in diverged_hosts:
        network.delete_data(name)
    network.restart_hosts(diverged_hosts)
    balance, expected = network.get_balance_or_error(1, 1, 30), INITIAL_BALANCE + TRANSFER_COUNT
    return (
        balance == expected and diverged_hosts == ["host-2"],
        f"expected the balance {expected} and only host-2 diverged; got {balance} and {diverged_hosts}",
    )


run_test(test_undone_recovery, Deployment)
