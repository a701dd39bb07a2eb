"""REP-6: a replica whose archive ends in an unreadable sector is never repaired, although both peers have that block.

With --control the sector is in the middle of the archive.
"""

import time

from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.faulty_disk import FaultyDisk
from harness.loads import WithdrawalLoad
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until, wait_until


def test_last_sector(network: Deployment) -> Verdict:
    network.generate(initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    node, *peers = reversed(network.list_replicas("chain-0"))
    disk = FaultyDisk(node.state_directory)
    network.cleanups.append(disk.close)
    network.start(is_supervised=False)
    network.wait_until_ready()
    load = WithdrawalLoad(network)
    wait_until(lambda: node.fetch_metrics().get("raft_flushed_index"), 90, "a flush")
    load.stop()
    for replica in [node, *peers]:
        replica.stop()
    # A start truncates the archive to its flushed length, and without peers it appends nothing.
    node.start()
    wait_until(lambda: node.fetch_role() == "gated", 30, "the restart gate")
    node.stop()
    archive = node.data_directory / "state/generation-0/archive-00000000"
    size_bytes = archive.stat().st_size
    disk.add_bad_sector(archive, size_bytes // 2 if IS_CONTROL else size_bytes - 1)
    for peer in peers:
        peer.start()
    load, exit_count = WithdrawalLoad(network), 0

    def is_repaired() -> bool:
        nonlocal exit_count
        if node.process.poll() is not None:
            exit_count += 1
            node.start()
            time.sleep(1)
        metrics = node.fetch_metrics()
        return node.is_ready() and any(metrics[name] for name in metrics if name.startswith("storage_repairs"))

    has_held = bool(poll_until(is_repaired, 90, 0.5))
    load.stop(1)
    log(node.read_log()[-1500:])
    return has_held, f"expected a repair; got the role {node.fetch_role()} after {exit_count} starts"


run_test(test_last_sector, Deployment)
