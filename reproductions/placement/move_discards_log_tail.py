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

from cluster import HarnessError, log_message, run_scenario, wait_until

CHAIN_COUNT = 6
HUB_HOSTS = ["h0", "h1", "h2"]
HUB_ROLES = {host: {"roles": ["aggregator", "checker", "relayer", "gateway"]} for host in HUB_HOSTS}


def write_chain_hosts(cluster, active_hosts, drained_host):
    roles = HUB_ROLES | {host: {"roles": ["chain"]} for host in active_hosts} | {drained_host: {"roles": []}}
    hosts = HUB_HOSTS + sorted([*active_hosts, drained_host])
    cluster.write_topology(hosts, host_keys=roles)
    return hosts, roles


def send_transfers(cluster, source, stop_event):
    while not stop_event.is_set():
        cluster.run_command(
            "transfer",
            "--deployment",
            "deployment",
            "--key",
            "wallet.key",
            "--chain",
            source,
            "--destination",
            (source + 1) % CHAIN_COUNT,
            "--to",
            cluster.wallet_address,
            "--token",
            "0:0",
            "--amount",
            1,
            timeout_seconds=3,
            is_logged=False,
        )


def count_lost_epochs(cluster):
    """Maps each chain that has certified epochs which none of its three replicas holds to their number."""
    lost_counts = {}
    for chain in range(CHAIN_COUNT):
        status = cluster.require_success("status", "--chain", chain, "--deployment", "deployment", is_logged=False)[
            "chains"
        ][0]
        heights = [replica["committed_height"] for replica in status["replicas"]]
        if None in heights:
            raise HarnessError(f"a replica of chain {chain} does not answer: {status}")
        if max(heights) < status["height"]:
            lost_counts[chain] = status["height"] - max(heights)
            log_message(
                f"chain {chain} is certified to height {status['height']}, and its replicas hold {heights}: {status['problems']}"
            )
    return lost_counts


def check_one_lost_disk(cluster, is_control):
    cluster.chain_count = CHAIN_COUNT
    hosts, roles = write_chain_hosts(cluster, ["a", "b", "c"], "d")
    cluster.start_network(hosts, host_keys=roles)
    stop_event = threading.Event()
    threads = [
        threading.Thread(target=send_transfers, args=(cluster, index % CHAIN_COUNT, stop_event), daemon=True)
        for index in range(2 * CHAIN_COUNT)
    ]
    for thread in threads:
        thread.start()
    if is_control:
        time.sleep(5)
    else:
        write_chain_hosts(cluster, ["b", "c", "d"], "a")
        command = cluster.start_command("apply.log", "deploy", "apply", "topology.toml", "--timeout-seconds", 6)
        wait_until(lambda: cluster.list_planned_nodes("d"), 40, "the switch", 0.001)
        if "--single-fault" in sys.argv:
            wait_until(lambda: len(cluster.list_installed_nodes("a")) < CHAIN_COUNT, 10, "the stop of host a", 0.001)
    is_single_fault = "--single-fault" in sys.argv
    first_host = "b" if is_single_fault else "c"
    cluster.stop_machine(first_host)
    log_message(f"host {first_host} crashed")
    time.sleep(1)
    stop_event.set()
    if is_control:
        time.sleep(12)
    else:
        log_message(f"`deploy apply` exited with {command.wait()}")
    if not is_single_fault:
        cluster.stop_machine("b")
        time.sleep(0.5)
        cluster.start_machine("c")
        log_message("host b crashed, and host c has returned with its disk")
    shutil.rmtree(cluster.get_machine_directory("b"))
    address = cluster.get_address("b2")
    cluster.require_success(
        "deploy", "replace-host", "b", "--name", "b2", "--address", address, "--listen-address", address
    )
    cluster.copy_bundle("b2")
    cluster.start_machine("b2")
    write_chain_hosts(cluster, ["b2", "c", "d"], "a")
    cluster.run_command("deploy", "apply", "topology.toml", timeout_seconds=20)

    lost_counts = count_lost_epochs(cluster)
    kept_count = len(list(cluster.get_machine_directory("a").glob("data/chain-*")))
    return (
        bool(lost_counts),
        "every chain to keep its certified epochs after one lost disk",
        f"lost epochs by chain {lost_counts}; host a keeps {kept_count} of its {CHAIN_COUNT} data directories",
    )


run_scenario(check_one_lost_disk)
