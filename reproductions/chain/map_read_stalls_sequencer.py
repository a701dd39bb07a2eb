"""ISO-3: ListUnclaimedTransfers calls must neither delay settlement nor depose the sequencer.

Chain 1 has a minimum amount. Chain 0 sends it transfers, within the default quota, of which every second
one is below that minimum, so each credit leaves a gap in the nullifier set. Each of 8 readers asks for one item
of an unrelated wallet that has one unclaimed transfer. With --control they call ListHistory instead.
"""

import json
import statistics
import threading
import time
from contextlib import suppress

from harness import (
    AUTHORITY,
    AUTOMATIC,
    MANUAL,
    CallError,
    Cluster,
    HarnessError,
    Wallet,
    encode_base64,
    encode_transfer,
    encode_withdrawal,
    run_main,
    wait_until,
)

TOKEN = (0, 0)
DURATION_SECONDS = 40
WITHDRAWALS_PER_SECOND = 60  # the default quota admits this for 10 s, and then 20
READER_COUNT = 8


def count_elections(cluster):
    paths = cluster.directory.glob("logs-*/chain-1-*/node.log")
    return sum(path.read_text().count('"sequencing"') for path in paths)


def check_promise(is_control):
    payer, local_payer, observed = Wallet("payer"), Wallet("local"), Wallet("observed")
    with Cluster(2, [(0, payer, TOKEN, 10**15), (1, local_payer, TOKEN, 10**15)]) as cluster:
        network_id = cluster.network_id
        policy = AUTHORITY.sign_policy(network_id, 1, 1, minimums=[(TOKEN, 10)])
        cluster.call_until_final("SetClaimPolicy", update=encode_base64(policy))
        manual = encode_withdrawal([(1, observed.address, TOKEN, 10, MANUAL)])
        cluster.submit_operations([payer.sign_operation(network_id, 0, manual)])
        preferred_index = cluster.configs["chain-1-replica-0"]["chain"]["replication"]["preferred_leader"]
        if not wait_until(lambda: cluster.find_sequencer(1) == f"chain-1-replica-{preferred_index}", 40):
            raise HarnessError("the preferred replica of chain 1 does not lead")
        withdrawal = encode_withdrawal(
            [(1, payer.address, TOKEN, 1 + index % 2 * 10, AUTOMATIC) for index in range(1000)]
        )
        first_election_count, latencies, read_times = count_elections(cluster), [], []
        deadline = time.monotonic() + DURATION_SECONDS

        def send_withdrawals():
            send_time = time.monotonic()
            while time.monotonic() < deadline:
                operations = [payer.sign_operation(network_id, 0, withdrawal) for _ in range(10)]
                cluster.submit_operations(operations, encodedOnly=True)
                send_time += 10 / WITHDRAWALS_PER_SECOND
                time.sleep(max(0, send_time - time.monotonic()))

        def read_listings():
            request = {"chain": 1, "wallet": observed.text, "pageSize": 1, "target": cluster.gateways[1]}
            while time.monotonic() < deadline:
                start = time.monotonic()
                with suppress(CallError):
                    if is_control:
                        cluster.call("ListHistory", **request)
                    else:
                        cluster.call("ListUnclaimedTransfers", role="WALLET_ROLE_RECIPIENT", otherChain=0, **request)
                read_times.append(time.monotonic() - start)
                time.sleep(0.005)

        threads = [threading.Thread(target=it) for it in [send_withdrawals, *[read_listings] * READER_COUNT]]
        for thread in threads:
            thread.start()
        while time.monotonic() < deadline:
            start = time.monotonic()
            cluster.submit_operations(
                [local_payer.sign_operation(network_id, 1, encode_transfer(payer.address, TOKEN, 1))]
            )
            latencies.append(time.monotonic() - start)
        for thread in threads:
            thread.join()
        election_count = count_elections(cluster) - first_election_count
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


if __name__ == "__main__":
    run_main(check_promise)
