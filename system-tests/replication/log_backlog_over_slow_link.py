"""OPS-4: followers that share a slow link never catch up from the log, because each append times out and is sent again.

Default settings. One host's chain replicas are stopped while every chain takes 40 large withdrawals. The load ends, and they
return together behind a link of RATE_MBIT. With --control they return one at a time, behind the same link.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.slow_links import count_limited_bytes, limit_bandwidth
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until

CHAIN_COUNT = int(os.environ.get("CHAIN_COUNT", 16))
RATE_MBIT = float(os.environ.get("RATE_MBIT", 4))
TIMEOUT_SECONDS = 110


def test_log_backlog(network: Deployment) -> Verdict:
    network.generate(chain_count=CHAIN_COUNT, initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    replicas = [node for node in network.list_nodes() if node.host == "host-2" and node.name.startswith("chain")]
    for node in replicas:
        node.stop()

    def submit_withdrawal(chain):
        return network.submit_operation(network.sign_random_withdrawal(chain, 1000, MANUAL))["receipt"]["certificate"]

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(submit_withdrawal, list(range(CHAIN_COUNT)) * 40))
    limit_bandwidth(replicas, RATE_MBIT)
    start_time = time.monotonic()
    for node in replicas:
        node.start()
        if IS_CONTROL:
            poll_until(node.is_ready, 10, 0.05)
    while (
        ready_count := sum(it.is_ready() for it in replicas)
    ) < CHAIN_COUNT and time.monotonic() < start_time + TIMEOUT_SECONDS:
        indexes = [int(node.fetch_metrics().get("raft_last_log_index", 0)) for node in replicas]
        log(f"{count_limited_bytes() / 1e6:.1f} MB received, {ready_count} replicas ready, last log indexes {indexes}")
        time.sleep(10)
    details = f"{time.monotonic() - start_time:.0f} s and {count_limited_bytes() / 1e6:.0f} MB"
    return ready_count == CHAIN_COUNT, f"expected {CHAIN_COUNT} ready replicas; got {ready_count} after {details}"


run_test(test_log_backlog, Deployment)
