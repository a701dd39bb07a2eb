"""P1, OPS-8: a moved replica starts from a copy that lacks what the old process acknowledged after that copy.

`deploy apply` drains host a to host d under load. At the switch, host c crashes and keeps its disk. While it is down,
host b loses its disk, the only one that is lost. The operator then follows the documents.
With `--single-fault`, host c stays up, and host b dies as host a stops its replicas.
The control has the same faults without the move.
"""

import shutil
import sys
import threading
import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary, log
from harness.waiting import wait_until

CHAIN_COUNT = 6
HUB_HOSTS = ["h0", "h1", "h2"]
HUB_ROLES = {host: {"roles": ["aggregator", "checker", "relayer", "gateway"]} for host in HUB_HOSTS}


def write_chain_hosts(network: Deployment, active_hosts, drained_host):
    roles = HUB_ROLES | {host: {"roles": ["chain"]} for host in active_hosts} | {drained_host: {"roles": []}}
    hosts = HUB_HOSTS + sorted([*active_hosts, drained_host])
    network.write_topology(hosts, host_keys=roles)
    return hosts, roles


def send_transfers(network: Deployment, source, stop_event):
    while not stop_event.is_set():
        network.run_command(
            "transfer",
            "--deployment",
            "deployment",
            "--key",
            "wallet-0.key",
            "--chain",
            source,
            "--destination",
            (source + 1) % CHAIN_COUNT,
            "--to",
            network.wallets[0].address,
            "--token",
            "0:0",
            "--amount",
            1,
            timeout_seconds=3,
        )


def count_lost_epochs(network: Deployment):
    """Maps each chain that has certified epochs which none of its three replicas holds to their number."""
    lost_counts = {}
    for chain in range(CHAIN_COUNT):
        status = network.run_checked("status", "--chain", chain, "--deployment", "deployment")["chains"][0]
        heights = [replica["committed_height"] for replica in status["replicas"]]
        if None in heights:
            raise HarnessError(f"a replica of chain {chain} does not answer: {status}")
        if max(heights) < status["height"]:
            lost_counts[chain] = status["height"] - max(heights)
            log(
                f"chain {chain} is certified to height {status['height']}, and its replicas hold {heights}: {status['problems']}"
            )
    return lost_counts


def test_move_discards_log_tail(network: Deployment) -> Verdict:
    network.has_controller = True
    network.chain_count = CHAIN_COUNT
    hosts, roles = write_chain_hosts(network, ["a", "b", "c"], "d")
    network.create(hosts=hosts, host_keys=roles)
    network.command_timeout_seconds = 30
    stop_event = threading.Event()
    threads = [
        threading.Thread(target=send_transfers, args=(network, index % CHAIN_COUNT, stop_event), daemon=True)
        for index in range(2 * CHAIN_COUNT)
    ]
    for thread in threads:
        thread.start()
    if IS_CONTROL:
        time.sleep(5)
    else:
        write_chain_hosts(network, ["b", "c", "d"], "a")
        command = network.start_logged_command("apply.log", "deploy", "apply", "topology.toml", "--timeout-seconds", 6)
        wait_until(lambda: network.list_planned_nodes("d"), 40, "the switch", 0.001)
        if "--single-fault" in sys.argv:
            wait_until(lambda: len(network.list_installed_nodes("a")) < CHAIN_COUNT, 10, "the stop of host a", 0.001)
    is_single_fault = "--single-fault" in sys.argv
    first_host = "b" if is_single_fault else "c"
    network.stop_host(first_host)
    log(f"host {first_host} crashed")
    time.sleep(1)
    stop_event.set()
    if IS_CONTROL:
        time.sleep(12)
    else:
        log(f"`deploy apply` exited with {command.wait()}")
    if not is_single_fault:
        network.stop_host("b")
        time.sleep(0.5)
        network.start_host("c")
        log("host b crashed, and host c has returned with its disk")
    shutil.rmtree(network.get_host_path("b"))
    address = network.get_address("b2")
    network.run_checked(
        "deploy", "replace-host", "b", "--name", "b2", "--address", address, "--listen-address", address
    )
    network.copy_bundle("b2")
    network.start_host("b2")
    write_chain_hosts(network, ["b2", "c", "d"], "a")
    network.run_command("deploy", "apply", "topology.toml", timeout_seconds=20)

    lost_counts = count_lost_epochs(network)
    kept_count = len(list(network.get_host_path("a").glob("data/chain-*")))
    return not lost_counts, format_summary(
        "every chain to keep its certified epochs after one lost disk",
        f"lost epochs by chain {lost_counts}; host a keeps {kept_count} of its {CHAIN_COUNT} data directories",
    )


run_test(test_move_discards_log_tail, Deployment)
