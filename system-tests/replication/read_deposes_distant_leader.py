"""ISO-3, BRF-2: a read makes a healthy leader give up its role if its quorum's confirmation takes over 750 ms.

The links between the aggregator's replicas get a one-way delay of DELAY_MS, far below the election timeout, and lose
nothing. One client calls GetNetworkStatus twice a second. `--control` has the same delay and no reads.
It needs `iptables` with the NFQUEUE target.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import combinations

from harness.deployment import INFO_LOG_FILTER, Deployment
from harness.firewall import apply_rules, build_link_rules
from harness.partitions import generate_separate_hosts
from harness.runner import run_test
from harness.slow_links import run_delay_queues
from harness.verdict import IS_CONTROL, HarnessError, Verdict

DELAY_MS = int(os.environ.get("DELAY_MS", 300))
READ_COUNT = 80


def test_reads(network: Deployment) -> Verdict:
    generate_separate_hosts(network, log_filter=INFO_LOG_FILTER)
    network.start()
    replicas, futures = network.list_replicas("aggregator"), []

    def count_role_changes():
        return sum(node.read_log().count('"role changed"') for node in replicas)

    rules = [
        rule for pair in combinations(replicas, 2) for rule in build_link_rules(*pair, f"meta mark set {DELAY_MS}")
    ]
    time.sleep(3)
    with run_delay_queues(network.directory, [DELAY_MS]), apply_rules(rules):
        time.sleep(10)  # The start of the delay may cause an election.
        if not (initial_count := count_role_changes()):
            raise HarnessError('the logs have no "role changed", not even for the first election')
        with ThreadPoolExecutor(READ_COUNT) as executor:
            for _ in range(READ_COUNT):
                if not IS_CONTROL:
                    futures.append(executor.submit(network.call, "GetNetworkStatus", {}))
                time.sleep(random.uniform(0, 1))
        change_count = count_role_changes() - initial_count
    error_count = sum("error" in future.result() for future in futures)
    return change_count == 0, (
        f"expected no change of an aggregator replica's role at a round trip of {2 * DELAY_MS} ms; "
        f"got {change_count}, and {error_count} failed reads"
    )


run_test(test_reads, Deployment)
