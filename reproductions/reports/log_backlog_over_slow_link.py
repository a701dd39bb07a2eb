"""OPS-4: followers that share a slow link never catch up from the log, because each append times out and is sent again.

Default settings. One host's chain replicas are stopped while every chain takes 40 large withdrawals. The load ends, and they
return together behind a link of RATE_MBIT. With --control they return one at a time, behind the same link.
It needs root, and a network namespace of its own.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from checks import count_limited_bytes, limit_bandwidth
from harness import IS_CONTROL, Cluster, log, poll_until, run_test
from protocol import MANUAL

CHAIN_COUNT = int(os.environ.get("CHAIN_COUNT", 16))
RATE_MBIT = float(os.environ.get("RATE_MBIT", 4))
TIMEOUT_SECONDS = 110


def test_log_backlog():
    with Cluster(chain_count=CHAIN_COUNT) as cluster:
        cluster.start()
        replicas = [node for node in cluster.nodes.values() if node.host == "host-2" and node.name.startswith("chain")]
        for node in replicas:
            node.stop()

        def submit_withdrawal(chain):
            return cluster.submit_operation(cluster.sign_withdrawal(chain, 1000, MANUAL))[0]["receipt"]["certificate"]

        with ThreadPoolExecutor(6) as pool:
            list(pool.map(submit_withdrawal, list(range(CHAIN_COUNT)) * 40))
        limit_bandwidth(replicas, RATE_MBIT)
        start_time = time.monotonic()
        for node in replicas:
            node.start()
            if IS_CONTROL:
                poll_until(node.is_ready, 10)
        while (
            ready_count := sum(it.is_ready() for it in replicas)
        ) < CHAIN_COUNT and time.monotonic() < start_time + TIMEOUT_SECONDS:
            indexes = [int(node.fetch_metrics().get("raft_last_log_index", 0)) for node in replicas]
            log(
                f"{count_limited_bytes() / 1e6:.1f} MB received, {ready_count} replicas ready, last log indexes {indexes}"
            )
            time.sleep(10)
        details = f"{time.monotonic() - start_time:.0f} s and {count_limited_bytes() / 1e6:.0f} MB"
        return ready_count == CHAIN_COUNT, f"expected {CHAIN_COUNT} ready replicas; got {ready_count} after {details}"


run_test(test_log_backlog)
