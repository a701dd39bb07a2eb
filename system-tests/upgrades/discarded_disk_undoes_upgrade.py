"""P1, P4: after a completed upgrade, one disk that a recovery by 0.2.0 discarded replaces both sound replicas of a paused chain.

Release 0.2.0 recovers the network, certifies more transfers and pauses chain 1. The upgrade succeeds on the three running disks.
host-1 then loses its disk and is rebuilt. Later host-2 starts on its disk from before the recovery.
--two      host-1 is not rebuilt, and starts on its discarded disk too
--control  host-1 is not rebuilt, and keeps its disk
"""

import shutil
import signal
import sys
import time

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.workspace import get_binary, get_released_binary

LOST_COUNT, KEPT_COUNT, RESTART_COUNT = 20, 5, 4


def test_returned_disk(network: Deployment) -> Verdict:
    network.binary = get_released_binary("0.2.0")
    network.create()
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    # Each restart raises the term, so the discarded log is the most recent one.
    for _ in range(RESTART_COUNT):
        network.restart_hosts()
        network.run_checked("deploy", "wait")
    network.send_transfers(0, 1, LOST_COUNT)
    network.stop_hosts(signal_number=signal.SIGKILL)
    returning_hosts = HOSTS[1:] if "--two" in sys.argv and not IS_CONTROL else HOSTS[2:]
    for name in returning_hosts:
        shutil.copytree(network.get_host_path(name, "data"), network.directory / f"original-{name}")
    network.recover_network("backup")
    network.send_transfers(0, 1, KEPT_COUNT)
    time.sleep(3)
    network.run_operator("pause-chain", 1)
    # A paused chain seals empty epochs until it reaches the limit of uncertified ones.
    heights = None
    while heights != (heights := [status.get("committedHeight") for status in network.get_replica_statuses(1)]):
        time.sleep(5)

    network.binary = get_binary()
    network.restart_hosts()
    network.run_checked("deploy", "wait")
    network.run_operator("publish")
    if "--two" not in sys.argv and not IS_CONTROL:
        network.stop_hosts(["host-1"], signal.SIGKILL)
        network.delete_data("host-1")
        network.start_host("host-1")
        network.run_checked("deploy", "wait")
    log("before the return:", network.get_balance_or_error(1, 1, 2), network.describe_replicas(1))

    network.stop_hosts(returning_hosts)
    for name in returning_hosts:
        shutil.rmtree(network.get_host_path(name, "data"))
        (network.directory / f"original-{name}").rename(network.get_host_path(name, "data"))
        network.start_host(name)
    for index in range(7):
        time.sleep(3)
        if index == 3:
            network.run_command("operator", "resume-chain", 1, "--deployment", "deployment", "--timeout-seconds", 10)
        log(balance := network.get_balance_or_error(1, 1, 2), network.describe_replicas(1))
    renamed = sorted(
        f"{path.parts[-4]}/{path.parts[-2]}" for path in network.directory.glob("machines/*/data/*/data.diverged-*")
    )
    log("renamed:", renamed)
    sound = [name for name in renamed if name.partition("/")[0] not in returning_hosts]
    expected = INITIAL_BALANCE + KEPT_COUNT
    holds = not sound and (balance == expected or "--two" in sys.argv and not isinstance(balance, int))
    return holds, f"expected the balance {expected} and no sound replica renamed; got {balance} and {sound}"


run_test(test_returned_disk, Deployment)
