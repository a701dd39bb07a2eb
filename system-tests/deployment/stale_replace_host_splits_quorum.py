"""OPS-5, OPS-13, P1: `replace-host` in an older copy of `deployment` reuses incarnations, and a crash then loses certified epochs.

host-2 has been replaced by first-2, which runs. The operator returns to a copy of `deployment` from before that, in which
host-2 looks dead, and replaces it by second-2. That must be refused, so the operator repeats it
while every host is stopped. second-2 does not catch up, so the operator copies the bundle to host-0 and
restarts it. host-0 later crashes under load, and restarts with its disk. Epochs are lost only on a chain whose replica on
host-1 is the lazy follower at that moment, so about half of the runs exit 0.
With --control the current `deployment` is used.
"""

import os
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.api import encode_operation
from harness.client import TOKEN
from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import ADDRESS_PREFIX
from harness.protocol import LOCAL, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

CHAIN_COUNT = 12


def count_receipts(network: Deployment, chain, stop_event):
    """Pays wallet 1 on `chain` until `stop_event` is set, and returns the number of receipts."""
    receipt_count = 0
    while not stop_event.is_set():
        operation = network.sign_operation(
            network.wallets[0], chain, [Output(chain, network.wallets[1].address, TOKEN, 1, LOCAL)]
        )
        receipt_count += "receipt" in network.call("Submit", encode_operation(operation), timeout_seconds=3)
        time.sleep(0.01)
    return receipt_count


def move_aggregator_leader(network: Deployment, target_host):
    """Restarts the aggregator's leader until `target_host`, which every host reaches, leads."""
    for _ in range(6):
        time.sleep(3)
        rows = network.run_command("deploy", "status")[1]["hosts"]
        leader_host = next((row["host"] for row in rows if row["leads_aggregator"]), "first-2")
        if leader_host == target_host:
            return
        for node in network.run_command(
            "host", "status", "--data-directory", network.get_host_path(leader_host, "data")
        )[1]["nodes"]:
            if node["node"].startswith("aggregator-") and node["pid"]:
                os.kill(node["pid"], signal.SIGTERM)


def test_replacement(network: Deployment) -> Verdict:
    network.create(CHAIN_COUNT)
    shutil.copytree(network.deployment, network.directory / "older")
    network.stop_hosts(["host-2"], signal.SIGKILL)
    network.replace_host("host-2", "first-2", 21)
    network.copy_bundle("first-2")
    network.start_host("first-2")
    network.run_checked("deploy", "wait")

    if not IS_CONTROL:
        shutil.rmtree(network.deployment)
        (network.directory / "older").rename(network.deployment)
        network.hosts[2] = "host-2"
        exit_code, result = network.run_command("deploy", "replace-host", "host-2", "--address", f"{ADDRESS_PREFIX}22")
        if exit_code != 3 or "older or a second copy" not in str(result):
            return False, f"expected replace-host to refuse the older copy; got exit code {exit_code}: {result}"
    # While no node answers, the command cannot know that its copy is old.
    running_hosts = ["host-0", "host-1", "first-2"]
    network.stop_hosts(running_hosts, signal.SIGTERM)
    result = network.replace_host(network.hosts[2], "second-2", 22)
    for host in running_hosts:
        network.start_host(host)
    log("replace-host exits with 0; first unreached node:", result.get("unreached_nodes", [])[:1])
    network.copy_bundle("second-2")
    network.start_host("second-2")
    log("deploy wait exits with", network.run_command("deploy", "wait", "--timeout-seconds", 10)[0])
    network.copy_bundle("host-0")
    network.restart_hosts(["host-0"])
    move_aggregator_leader(network, "host-1")
    time.sleep(25)  # The preferred replicas on host-0 lead again.

    network.gateways = network.gateways[1:2]
    stop_event = threading.Event()
    with ThreadPoolExecutor(CHAIN_COUNT) as executor:
        futures = [executor.submit(count_receipts, network, chain, stop_event) for chain in range(CHAIN_COUNT)]
        time.sleep(5)
        network.stop_hosts(["host-0"], signal.SIGKILL)
        time.sleep(5)
        stop_event.set()
        network.start_host("host-0")
        receipt_counts = [future.result() for future in futures]
        time.sleep(15)
        balances = list(executor.map(lambda chain: network.get_balance_or_error(chain, 1, 15), range(CHAIN_COUNT)))
    failures = {
        chain: balance
        for chain, balance in enumerate(balances)
        if isinstance(balance, str) or balance < INITIAL_BALANCE + receipt_counts[chain]
    }
    log("chains without their certified balance:", failures)
    return (
        not failures,
        f"expected every receipt to hold with every disk intact; got {len(failures)} chains that fail, such as {list(failures.items())[:1]}",
    )


run_test(test_replacement, Deployment)
