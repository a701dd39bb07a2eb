"""REP-6: parity must restore "any one 4 KiB block of a table", but cannot overwrite an unreadable last block.

Each replica has one unreadable sector, in the last block of its largest table. With --control the sector is in the
middle of that table.
"""

from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.faulty_disk import FaultyDisk
from harness.loads import WithdrawalLoad
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until, wait_until


def find_covered_table(node):
    """Returns the largest table, or None if it has no parity yet."""
    tables = node.data_directory.glob("state/*/tables/tables/*")
    table = max(tables, key=lambda path: path.stat().st_size, default=None)
    headers = [path.read_bytes()[:64] for path in node.data_directory.glob("state/*/parity-*")]
    return table if table and any(f"tables/{table.name}".encode() in header for header in headers) else None


def test_unreadable_last_block(network: Deployment) -> Verdict:
    network.generate(initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    replicas, disks = network.list_replicas("chain-0"), {}
    for node in replicas:
        disks[node] = FaultyDisk(node.state_directory)
        network.cleanups.append(disks[node].close)
    network.start(is_supervised=False)
    network.wait_until_ready()
    load = WithdrawalLoad(network)
    wait_until(lambda: all(node.fetch_metrics().get("raft_flushed_index") for node in replicas), 90, "a flush")
    load.stop()
    wait_until(lambda: all(map(find_covered_table, replicas)), 20, "the parity files")
    for node in replicas:
        node.stop()
    for node, disk in disks.items():
        path = find_covered_table(node)
        size_bytes = path.stat().st_size
        disk.add_bad_sector(path, size_bytes // 2 if IS_CONTROL else size_bytes - 1)

    def is_repaired():
        for node in replicas:
            if node.process.poll() is not None:
                node.start()
        repair_counts = [node.fetch_metrics().get('storage_repairs_total{part="tables"}') for node in replicas]
        return all(repair_counts) and all(node.is_ready() for node in replicas)

    has_held = bool(poll_until(is_repaired, 60, 0.5))
    for node in replicas:
        log(f"{node.name}: {[line[:400] for line in node.read_log().splitlines() if 'parity' in line]}")
    return has_held, f"expected three repaired replicas; got the roles {[node.fetch_role() for node in replicas]}"


run_test(test_unreadable_last_block, Deployment)
