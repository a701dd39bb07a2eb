"""BRF-2: at a round trip of 600 ms between all hosts, leaders keep dropping their role and transfers stop settling.

No packet is lost and no process is signalled. `--control` has the same delay, with `heartbeat_interval_ms` 1,500 and
`election_timeout_ms` 3,000. It needs `iptables` with the NFQUEUE target.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import combinations

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.firewall import apply_rules, build_link_rules
from harness.partitions import generate_separate_hosts, wait_for_settlement
from harness.protocol import Output
from harness.runner import run_test
from harness.slow_links import run_delay_queues
from harness.verdict import IS_CONTROL, Verdict

DELAY_MS = 300
TRANSFER_COUNT = 20
CONTROL_SETTINGS = "".join(
    f"[settings.{role}.replication]\nheartbeat_interval_ms = 1500\nelection_timeout_ms = 3000\n"
    for role in ("chain", "aggregator")
)


def test_delayed_links(network: Deployment) -> Verdict:
    generate_separate_hosts(network, settings=CONTROL_SETTINGS if IS_CONTROL else "")
    network.start()

    def settle_transfer(source):
        wait_for_settlement(
            network, network.withdraw(source, [Output(1 - source, network.wallets[0].address, TOKEN, 1)]), 0.2
        )

    pairs = [(first, second) for first, second in combinations(network.list_nodes(), 2) if first.host != second.host]
    rules = [rule for pair in pairs for rule in build_link_rules(*pair, f"meta mark set {DELAY_MS}")]
    time.sleep(3)
    executor, futures = ThreadPoolExecutor(TRANSFER_COUNT), []
    with run_delay_queues(network.directory, [DELAY_MS]), apply_rules(rules):
        for index in range(TRANSFER_COUNT):
            futures.append(executor.submit(settle_transfer, index % 2))
            time.sleep(2)
        time.sleep(40)
        unsettled_count = sum(not future.done() or future.exception() is not None for future in futures)
    return (
        not unsettled_count,
        f"expected {TRANSFER_COUNT} transfers to settle within 40 s of the last; {unsettled_count} did not",
    )


run_test(test_delayed_links, Deployment)
