"""F13: subscribers that resume from different old heights neither stall settlement nor grow the sequencer's memory.

After 1 million exits, 400 subscribers of ADDRESS_COUNT clients read for 20 s. With --control they all start at height 1.
"""

import asyncio
import os

from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.loads import SettlementProbe
from harness.runner import run_test
from harness.subscribers import Subscribers, pay_rows
from harness.verdict import IS_CONTROL, Verdict, log, summarize_violations

ROW_COUNT = 1_000_000
SUBSCRIBER_COUNT = int(os.environ.get("SUBSCRIBER_COUNT", 400))
ADDRESS_COUNT = int(os.environ.get("ADDRESS_COUNT", SUBSCRIBER_COUNT))
READ_SECONDS = 20
# Twice the sum of the documented bounds on calls (128 MiB), large replies (8 of 8 MiB), and recent and old epochs (80 MiB).
MAX_SEQUENCER_GROWTH_MIB = 544


def fetch_terms(network: Deployment) -> list[float]:
    groups = ["aggregator", *(f"chain-{chain}" for chain in range(network.chain_count))]
    return [max(node.fetch_metrics().get("raft_term", 0) for node in network.list_replicas(it)) for it in groups]


async def run_subscribers(network: Deployment, last_height: int) -> Subscribers:
    subscribers = Subscribers(network)
    for index in range(SUBSCRIBER_COUNT):
        from_height = 1 if IS_CONTROL else 1 + index * last_height * 3 // 4 // SUBSCRIBER_COUNT
        subscribers.add_subscriber(index % ADDRESS_COUNT, from_height, pause_seconds=0.05)
    await asyncio.sleep(READ_SECONDS)
    await subscribers.stop()
    return subscribers


def test_lagging_subscribers(network: Deployment) -> Verdict:
    network.generate(initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    last_height = pay_rows(network, ROW_COUNT)
    sequencer, gateway = network.wait_for_leader("chain-0")[0], network.get_node("gateway-0")
    initial_mib, terms, probe = sequencer.read_memory_mib(), fetch_terms(network), SettlementProbe(network)
    subscribers = asyncio.run(run_subscribers(network, last_height))
    probe.stop()
    peak_mib = sequencer.read_memory_mib()
    log(f"height {last_height}, {subscribers.byte_count >> 20} MiB read, errors {dict(subscribers.errors)}")
    violations = (
        probe.list_late_transfers()
        + [str(error) for _, error in probe.errors]
        + ["a leader changed"] * (terms != fetch_terms(network))
    )
    violations += [f"the sequencer grew by {peak_mib - initial_mib} MiB"] * (
        peak_mib - initial_mib > MAX_SEQUENCER_GROWTH_MIB
    )
    details = (
        f"with the sequencer's peak going from {initial_mib} to {peak_mib} MiB, a gateway peak of {gateway.read_memory_mib()} MiB, "
        f"{len(subscribers.served_indexes)} of {SUBSCRIBER_COUNT} subscribers served and {probe.format_durations()}"
    )
    return summarize_violations(violations, "settlement within 10 s and bounded memory", details)


run_test(test_lagging_subscribers, Deployment)
