"""REP-3: stalls that hit the disks of all three replicas at once must depose no leader.

Each disk of the group is frozen for STALL_SECONDS at a time. The cadence is fixed, unless `--adaptive` is given.
`--aggregator` selects that group, and `--load` adds transfers. `--control` freezes nothing.
"""

import os
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.deployment import Deployment
from harness.disk_images import mount_image
from harness.partitions import generate_separate_hosts
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import wait_until

STALL_SECONDS = float(os.environ.get("STALL_SECONDS", 5))
GROUP = "aggregator" if "--aggregator" in sys.argv else "chain-0"
IMAGE_MIB = 1024


def test_equal_stalls(network: Deployment) -> Verdict:
    generate_separate_hosts(network, "adaptive" if "--adaptive" in sys.argv else "fixed")
    disks = [
        mount_image(network, f"disk-{host}", [node for node in network.list_nodes() if node.host == host], IMAGE_MIB)
        for host in {node.host for node in network.list_replicas(GROUP)}
    ]
    network.start()
    terms = []

    def run_fsfreeze(option):
        commands = [] if IS_CONTROL else [["fsfreeze", option, disk] for disk in disks]
        with ThreadPoolExecutor(len(disks)) as executor:
            list(executor.map(lambda it: subprocess.run(it, capture_output=True, check=option == "--freeze"), commands))

    def record_term():
        terms.append(wait_until(network.wait_for_leader(GROUP)[0].fetch_metrics, 30, "the metrics")["raft_term"])

    def send_load():
        while "--load" in sys.argv:
            network.submit_operation(network.sign_withdrawal(0, 1, 1))

    threading.Thread(target=send_load, daemon=True).start()
    try:
        record_term()
        for _ in range(int(60 / (STALL_SECONDS + 1))):
            run_fsfreeze("--freeze")
            time.sleep(STALL_SECONDS)
            run_fsfreeze("--unfreeze")
            time.sleep(random.uniform(0.5, 1.5))
            record_term()
    finally:
        run_fsfreeze("--unfreeze")
    for node in network.list_replicas(GROUP):
        log(node, *(line for line in node.read_log().splitlines() if "handing over" in line))
    return len(set(terms)) == 1, f"expected one term, got {terms}"


run_test(test_equal_stalls, Deployment)
