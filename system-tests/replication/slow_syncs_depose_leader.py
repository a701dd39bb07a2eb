"""REP-3: syncs that are equally slow on every replica depose leaders.

Default settings. Each host's replicas share an ext4 disk, and each chain has about one transfer a second. In each
period all three disks delay their requests for the same 2.5 s, while a journal commit is in progress. No request
fails, and no process or connection is disturbed.
--control sets `use_io_uring = false`, under the same faults.
"""

import json
import os
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.faulty_disk import FaultyDisk
from harness.loads import WithdrawalLoad
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

CHAIN_COUNT = 12
PERIOD_COUNT = 8
CONTROL_SETTINGS = "[settings.chain.replication]\nuse_io_uring = false\n"


def sample_main_threads(process_ids, stack_counts):
    """Counts the kernel stacks of the main threads that wait for a disk."""
    while True:
        time.sleep(0.1)
        for process_id in process_ids:
            with suppress(OSError):
                if Path(f"/proc/{process_id}/stat").read_text().rsplit(") ", 1)[1][0] == "D":
                    frames = Path(f"/proc/{process_id}/stack").read_text().splitlines()
                    stack_counts[" < ".join(frame.split()[1].split("+")[0] for frame in frames)] += 1


def sync_new_directory(parent):
    """Commits the file system's journal, as each flush of a neighbouring replica does."""
    (parent / os.urandom(4).hex()).mkdir()
    descriptor = os.open(parent, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


def test_slow_syncs(network: Deployment) -> Verdict:
    network.generate(
        chain_count=CHAIN_COUNT,
        settings=CONTROL_SETTINGS if IS_CONTROL else "",
        initial_balance=LARGE_BALANCE,
        log_filter=INFO_LOG_FILTER,
    )
    network.pin_gateway("gateway-0")
    with ThreadPoolExecutor(3) as executor:
        disks = [FaultyDisk(network.directory / "machines" / f"host-{index}" / "data") for index in range(3)]
        network.cleanups.extend(disk.close for disk in disks)
        network.start(is_supervised=False)
        network.wait_until_ready()
        load, stack_counts = WithdrawalLoad(network, range(CHAIN_COUNT), (1, 1, 5, 30), pause_seconds=1.2), Counter()
        process_ids = [node.process.pid for node in network.list_nodes() if node.name.startswith("chain")]
        threading.Thread(target=sample_main_threads, args=(process_ids, stack_counts), daemon=True).start()
        time.sleep(3)
        for _ in range(PERIOD_COUNT):
            for mode, seconds in (("stalled", 2.5), ("healthy", 3.2)):
                list(executor.map(lambda disk: disk.set_mode(mode), disks))
                for disk in disks:
                    threading.Thread(target=sync_new_directory, args=(disk.mount_point,)).start()
                time.sleep(seconds)
        load.stop()
        for stack, count in stack_counts.most_common(4):
            log(f"{count} samples of a main thread in: {stack}")
        depositions = set()
        for node in network.list_nodes():
            for line in node.read_log().splitlines():
                if "the leader is silent" in line:
                    depositions.add((node.name.split("-replica")[0], json.loads(line)["timestamp"][:19]))
                elif "fitter replica" in line:
                    log(f"not counted: {node.name} {line[:170]}")
        return not depositions, (
            f"expected no leader to be replaced as silent in {PERIOD_COUNT} periods of slow syncs on all disks; "
            f"got {len(depositions)}"
        )


run_test(test_slow_syncs, Deployment)
