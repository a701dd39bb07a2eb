"""BRF-2, ISO-1: after one burst over slow links, chains stall for minutes, because each append times out and is sent again.

Default settings, and no node stops. The chain replicas of each host together receive RATE_MBIT. Each chain but the last gets one batch
of withdrawals at its sequencer's port, which nobody repeats. With --control the chains get their batches one after another.
"""

import base64
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.api import call_api
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.slow_links import count_limited_bytes, limit_bandwidth, remove_bandwidth_limit
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until

CHAIN_COUNT = int(os.environ.get("CHAIN_COUNT", 45))
RATE_MBIT = float(os.environ.get("RATE_MBIT", 8))
WITHDRAWAL_COUNT = int(os.environ.get("WITHDRAWAL_COUNT", 40))
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 120))


def count_certified_batches(network: Deployment):
    chains = network.call("GetNetworkStatus", {}).get("chains", [])
    return sum(int(chain["totalExits"]) == WITHDRAWAL_COUNT * 1000 for chain in chains), [
        int(it["lagMs"]) // 1000 for it in chains
    ]


def test_burst(network: Deployment) -> Verdict:
    network.generate(chain_count=CHAIN_COUNT, initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    calls = []
    for chain in range(CHAIN_COUNT - 1):
        operations = [network.sign_random_withdrawal(chain, 1000, MANUAL).encode() for _ in range(WITHDRAWAL_COUNT)]
        batch = {
            "operations": [{"encoded": base64.b64encode(it).decode()} for it in operations],
            "encodedOnly": True,
        }
        calls.append((network.wait_for_leader(f"chain-{chain}")[0].public_address, "SubmitBatch", batch))
    limit_bandwidth([it for it in network.list_nodes() if it.name.startswith("chain")], RATE_MBIT)
    start_time = time.monotonic()
    with ThreadPoolExecutor(1 if IS_CONTROL else len(calls)) as pool:
        list(pool.map(lambda call: call_api(*call).get("error"), calls))
    while True:
        batch_count, lags = count_certified_batches(network)
        log(f"{count_limited_bytes() / 1e6:.0f} MB sent, {batch_count} batches certified, lags in seconds {lags}")
        if max(lags, default=99) < 10 or time.monotonic() > start_time + TIMEOUT_SECONDS:
            break
        time.sleep(10)
    details = f"{time.monotonic() - start_time:.0f} s and {count_limited_bytes() / 1e6:.0f} MB"
    remove_bandwidth_limit()
    log(
        f"without the limit every chain settles: {bool(poll_until(lambda: max(count_certified_batches(network)[1], default=99) < 10, 15, 0.05))}"
    )
    stalled_count = sum(lag >= 10 for lag in lags) if lags else CHAIN_COUNT
    return (
        stalled_count == 0,
        f"expected every chain to settle; got {stalled_count} of {CHAIN_COUNT} stalled after {details}",
    )


run_test(test_burst, Deployment)
