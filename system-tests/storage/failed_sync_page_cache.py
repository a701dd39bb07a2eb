"""P1: without direct IO, a restart trusts log records whose sync failed, and later credits are lost at the next reboot.

Chain 1's replicas are on ext4, and a preloaded library refuses O_DIRECT with EINVAL. One log write fails with
EIO on each of --disks=N disks (default 3). Each replica aborts and is restarted, and 20 more transfers are credited on
healthy disks. All nodes then stop with SIGKILL, or with SIGTERM under --clean-stop, and the disks are mounted again.
With --control O_DIRECT works.
"""

import signal
import sys
import time

from harness.damage import find_log_end, list_segment_ends
from harness.deployment import INITIAL_BALANCE, Deployment
from harness.faulty_disk import FaultyDisk
from harness.preload import build_preload_library
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until

DISK_COUNT = int(next((it.split("=")[1] for it in sys.argv if it.startswith("--disks=")), 3))
DELAY_SECONDS = int(next((it.split("=")[1] for it in sys.argv if it.startswith("--delay-seconds=")), 0))


def test_failed_sync(network: Deployment) -> Verdict:
    network.generate()
    disks, library = {}, build_preload_library(network.directory, "refuse_direct_io")
    for node in network.list_nodes("chain-1"):
        disks[node] = FaultyDisk(node.state_directory)
        node.environment = {} if IS_CONTROL else {"LD_PRELOAD": library}
        network.cleanups.append(disks[node].close)
    network.start(is_supervised=False)
    network.send_transfers(0, 1, 3)
    time.sleep(1)

    failing_nodes = network.wait_for_leader("chain-1")[:DISK_COUNT]
    for node in failing_nodes:
        disks[node].fail_writes(*find_log_end(disks[node].mount_point / "data" / "log"))
    network.submit_operation(network.sign_withdrawal(0, 1, 1))["receipt"]
    while failing_nodes:
        node = poll_until(lambda: next((it for it in failing_nodes if it.process.poll() is not None), None), 30)
        if not node:
            raise HarnessError(f"{failing_nodes} did not abort within 30 s")
        log(node, "aborted")
        failing_nodes.remove(node)
        disks[node].set_mode("healthy")
        node.start()
    network.run_checked("deploy", "wait")
    poll_until(lambda: network.get_balance(1, 1) == INITIAL_BALANCE + 4, 30)
    network.send_transfers(0, 1, 20)
    expected_balance = network.get_balance(1, 1)
    time.sleep(DELAY_SECONDS)

    network.signal_nodes(network.list_nodes(), signal.SIGTERM if "--clean-stop" in sys.argv else signal.SIGKILL)
    for node, disk in disks.items():
        cached_ends = [end for _, end in list_segment_ends(disk.mount_point / "data" / "log")]
        disk.unmount_file_system()
        disk.mount_file_system()
        stored_ends = [end for _, end in list_segment_ends(disk.mount_point / "data" / "log")]
        log(f"{node}: the segments' valid bytes are {cached_ends} before the remount, and {stored_ends} after it")
    for node in network.list_nodes():
        node.start()
    balance = network.get_balance_or_error(1, 1, 20)
    log(network.describe_replicas(1))
    return balance == expected_balance, f"expected the certified balance {expected_balance}; got {balance}"


run_test(test_failed_sync, Deployment)
