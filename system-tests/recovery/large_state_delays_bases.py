"""H131: a group with a large state gets no base within `base_interval_seconds`, so a recovery replays a longer log.

The case scales the interval down from 600 s to 5 s, and the state likewise. It does not time a recovery.
With --control the state stays small.
"""

import os
import time
from collections import Counter

from harness.bulk_actions import encode_output, encode_withdrawal, sign_action, submit_all
from harness.deployment import LARGE_BALANCE, Deployment
from harness.runner import run_test
from harness.seaweed_server import SeaweedServer
from harness.verdict import IS_CONTROL, Verdict, format_summary, log

CHAIN, BASE_INTERVAL_SECONDS, OBSERVATION_SECONDS = 1, 5, 100
MAX_GAP_SECONDS = 4 * BASE_INTERVAL_SECONDS
WITHDRAWAL_COUNT, OUTPUT_COUNT = 1 if IS_CONTROL else 150, 1000


def read_base_sizes(store: SeaweedServer) -> Counter[str]:
    """Returns the bytes of each base of CHAIN, whose parts' names differ only in their last field."""
    sizes: Counter[str] = Counter()
    for name, size in store.list_object_sizes("archiver/base").items():
        if name.startswith(f"chain-{CHAIN}-"):
            sizes[name.rpartition("-")[0]] += size
    return sizes


def test_base_interval(network: Deployment) -> Verdict:
    store = SeaweedServer(network, 2)
    settings = f"{store.topology_table}[settings.archiver]\nbase_interval_seconds = {BASE_INTERVAL_SECONDS}\n"
    network.create(2, settings=settings, initial_balance=LARGE_BALANCE)
    for _ in range(WITHDRAWAL_COUNT):
        action = encode_withdrawal([encode_output(CHAIN, os.urandom(20)) for _ in range(OUTPUT_COUNT)])
        submit_all(network, [sign_action(network, network.wallets[0], 0, action)])
    log(list(store.list_object_sizes("archiver/base")))

    sizes, gap_seconds = read_base_sizes(store), 0.0
    start_time = last_base_time = time.monotonic()
    while gap_seconds <= MAX_GAP_SECONDS and time.monotonic() < start_time + OBSERVATION_SECONDS:
        network.send_transfers(0, CHAIN, 1)
        time.sleep(0.5)
        previous_sizes, sizes = sizes, read_base_sizes(store)
        if sizes.keys() - previous_sizes.keys():
            last_base_time = time.monotonic()
        gap_seconds = time.monotonic() - last_base_time
    log(dict(sizes))
    holds = gap_seconds <= MAX_GAP_SECONDS
    actual = f"{'that' if holds else 'none'}, with bases of up to {max(sizes.values()) / 2**20:.1f} MiB"
    return holds, format_summary(f"a new base within every {MAX_GAP_SECONDS} s", actual)


run_test(test_base_interval, Deployment)
