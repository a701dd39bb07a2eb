"""REP-6: each of a chain's replicas has one flipped bit in a different part of its tables, and all must be repaired.

A replica whose start needs its corrupt block exits, and is restarted once. With --control only two replicas have one.
With --delete the table is deleted instead, which its parity cannot restore.
"""

import sys

from harness.damage import flip_bit
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.loads import WithdrawalLoad
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until, wait_until


def test_three_damaged_tables(network: Deployment) -> Verdict:
    network.generate(initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    replicas = network.list_replicas("chain-0")
    load = WithdrawalLoad(network)
    wait_until(lambda: all(it.fetch_metrics().get("raft_flushed_index") for it in replicas), 60, "a flush")
    load.stop()
    damaged_replicas = replicas[:2] if IS_CONTROL else replicas
    for node in replicas:
        node.stop()
    for index, node in enumerate(damaged_replicas):
        path = max(node.data_directory.glob("state/*/tables/tables/*"), key=lambda it: it.stat().st_size)
        flip_bit(path, path.stat().st_size * (index + 1) // 5)
        if "--delete" in sys.argv:
            path.unlink()
    for node in replicas:
        node.start()

    restarted_replicas = set()

    def is_repaired(node):
        for replica in set(replicas) - restarted_replicas:
            if replica.process.poll() is not None:
                restarted_replicas.add(replica)
                replica.start()
        return node.is_ready() and node.fetch_metrics().get('storage_repairs_total{part="tables"}')

    has_held = bool(poll_until(lambda: all(map(is_repaired, damaged_replicas)), 90, 0.05))
    log(f"/readyz {[node.fetch_readiness() for node in replicas]}")
    return has_held, f"expected every damaged replica to be repaired; got {'that' if has_held else 'none in 90 s'}"


run_test(test_three_damaged_tables, Deployment)
