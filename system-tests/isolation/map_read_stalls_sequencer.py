"""ISO-3: ListUnclaimedTransfers calls must neither delay settlement nor depose the sequencer.

Chain 1 has a minimum amount. Chain 0 sends it transfers, within the default quota, of which every second
one is below that minimum, so each credit leaves a gap in the nullifier set. Each of 8 readers asks for one item
of an unrelated wallet that has one unclaimed transfer. With --control they call ListHistory instead.
"""

import json
import statistics
import threading
import time

from harness.client import RECIPIENTS, TOKEN
from harness.deployment import LARGE_BALANCE, Deployment
from harness.protocol import LOCAL, MANUAL, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import wait_until

DURATION_SECONDS = 40
WITHDRAWALS_PER_SECOND = 60  # The default quota admits this for 10 s, and then 20.
READER_COUNT = 8


def count_elections(network: Deployment):
    return sum(node.read_log().count('"sequencing"') for node in network.list_replicas("chain-1"))


def test_listings(network: Deployment) -> Verdict:
    network.create(initial_balance=LARGE_BALANCE)
    network.pinned_gateway = network.gateways[0]
    payer, local_payer, observed = network.wallets[1], network.wallets[2], RECIPIENTS[0]
    network.call_checked("SetClaimPolicy", network.sign_policy(1, 1, minimum_amounts={TOKEN: 10}))
    network.submit_batch([network.sign_operation(payer, 0, [Output(1, observed, TOKEN, 10, MANUAL)])])
    preferred_leader = network.get_preferred_leader("chain-1")
    wait_until(lambda: network.find_leader("chain-1") is preferred_leader, 40, "the preferred leader of chain 1")
    outputs = [Output(1, payer.address, TOKEN, 1 + index % 2 * 10) for index in range(1000)]
    first_election_count, latencies, read_times = count_elections(network), [], []
    deadline = time.monotonic() + DURATION_SECONDS

    def send_withdrawals():
        send_time = time.monotonic()
        while time.monotonic() < deadline:
            network.submit_batch([network.sign_operation(payer, 0, outputs) for _ in range(10)], encodedOnly=True)
            send_time += 10 / WITHDRAWALS_PER_SECOND
            time.sleep(max(0, send_time - time.monotonic()))

    def read_listings():
        method, request = "ListHistory", {"chain": 1, "wallet": observed, "pageSize": 1}
        if not IS_CONTROL:
            method, request = "ListUnclaimedTransfers", {**request, "role": "WALLET_ROLE_RECIPIENT", "otherChain": 0}
        while time.monotonic() < deadline:
            start_time = time.monotonic()
            network.call(method, request, network.gateways[1])
            read_times.append(time.monotonic() - start_time)
            time.sleep(0.005)

    threads = [threading.Thread(target=it) for it in [send_withdrawals, *[read_listings] * READER_COUNT]]
    for thread in threads:
        thread.start()
    while time.monotonic() < deadline:
        start_time = time.monotonic()
        network.submit_batch([network.sign_operation(local_payer, 1, [Output(1, payer.address, TOKEN, 1, LOCAL)])])
        latencies.append(time.monotonic() - start_time)
    for thread in threads:
        thread.join()
    election_count = count_elections(network) - first_election_count
    report = {
        "transfer_count": len(latencies),
        "median_ms": round(1000 * statistics.median(latencies)),
        "p90_ms": round(1000 * statistics.quantiles(latencies, n=10)[-1]),
        "max_ms": round(1000 * max(latencies)),
        "read_count": len(read_times),
        "max_read_ms": round(1000 * max(read_times)),
        "election_count": election_count,
    }
    holds = election_count == 0 and report["p90_ms"] < 200
    return (
        holds,
        f"expected no election and a p90 under 200 ms for another wallet's transfers; got {json.dumps(report)}",
    )


run_test(test_listings, Deployment)
