"""BRF-2, REP-5: measures settlement while one link fault lasts.

Each argument is GROUP:PEERS:KIND:DIRECTION. The fault is between the leader of GROUP and PEERS, which is `peers`, `all`,
a prefix of node names, or `leader=GROUP`. A trailing `!` selects one of them. `--control` puts the fault on a follower.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.firewall import apply_rules, build_one_way_rules
from harness.partitions import generate_separate_hosts, wait_for_settlement
from harness.protocol import Output, format_address
from harness.runner import run_test
from harness.slow_links import run_delay_queues
from harness.verdict import IS_CONTROL, Verdict, log

FAULT_SECONDS = int(os.environ.get("FAULT_SECONDS", 30))
OUTPUT_COUNT = int(os.environ.get("OUTPUT_COUNT", 40))
DESCRIPTIONS = [argument for argument in sys.argv[1:] if argument[0] != "-"] or ["chain-0:all:large:in"]
DELAYS_MS = (150, 400, 900)
STATEMENTS = {
    "cut": "drop",
    "large": "meta length > 1200 drop",
    "medium": "meta length > 576 drop",
    "syn": "tcp flags syn drop",
    "reset": "reject with tcp reset",
    "rate20": "limit rate over 20 kbytes/second drop",
    **{f"loss{percent}": f"numgen random mod 100 < {percent} drop" for percent in (10, 30, 50)},
    **{f"delay{delay_ms}": f"meta mark set {delay_ms}" for delay_ms in DELAYS_MS},
}
HOST_ROLES = [["chain"]] * 4 + [["aggregator"]] * 3 + [["checker"]] * 3 + [["gateway", "relayer"]] * 3


def build_rules(network: Deployment, description: str) -> list[str]:
    group, selection, kind, direction = description.split(":")
    target, *followers = network.wait_for_leader(group)
    prefix = {"peers": group, "all": ""}.get(selection.rstrip("!"), selection.rstrip("!"))
    peers = [node for node in network.list_nodes(prefix) if node.host != target.host]
    if prefix.startswith("leader="):
        peers = network.wait_for_leader(prefix.removeprefix("leader="))[:1]
    if IS_CONTROL:
        target = followers[-1]
        peers = [node for node in peers if node.host != target.host]
    rules = []
    for peer in peers[:1] if selection.endswith("!") else peers:
        rules += build_one_way_rules(target, peer, STATEMENTS[kind]) if direction != "in" else []
        rules += build_one_way_rules(peer, target, STATEMENTS[kind]) if direction != "out" else []
    return rules


def measure_fault(network: Deployment, description: str) -> float:
    """Returns the seconds of the longest transfer."""
    futures, leaders = [], []

    def settle_transfer(source):
        outputs = [Output(1 - source, format_address(os.urandom(20)), TOKEN, 1) for _ in range(OUTPUT_COUNT)]
        send_time = time.monotonic()
        wait_for_settlement(network, network.withdraw(source, outputs), 0.4)
        return round(time.monotonic() - send_time, 1)

    with ThreadPoolExecutor(2 * FAULT_SECONDS) as executor, apply_rules(build_rules(network, description)):
        for second in range(FAULT_SECONDS):
            futures.append(executor.submit(settle_transfer, second % 2))
            leaders.append(executor.submit(network.find_leader, description.split(":")[0]))
            time.sleep(1)
    durations = [future.result() for future in futures]
    log(f"{description}: durations {durations}, leaders {list(dict.fromkeys(it.result() for it in leaders))}")
    time.sleep(12)
    return max(durations)


def test_link_faults(network: Deployment) -> Verdict:
    generate_separate_hosts(network, os.environ.get("CADENCE", "adaptive"), HOST_ROLES)
    network.start()
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    with run_delay_queues(network.directory, DELAYS_MS):
        time.sleep(3)
        duration = max(measure_fault(network, description) for description in DESCRIPTIONS)
    return duration <= 10, f"expected each transfer to settle within 10 s; the longest took {duration} s"


run_test(test_link_faults, Deployment)
