"""OPS-11: the zone of the controller and host a is partitioned from zones b and c, which keep settling.

The control partitions the controller from all three hosts. The script needs root and `nft`, and runs in a
network namespace of its own.
"""

import os
import subprocess
import sys
import time

from cluster import HarnessError, log_message, run_scenario

HOSTS = ["a", "b", "c"]
MINORITY_GROUP_ID, MAJORITY_GROUP_ID = 61001, 61002


def start_partition(minority_addresses, majority_addresses):
    rules = f"""table ip partition {{ chain output {{ type filter hook output priority 0;
        meta skgid {MINORITY_GROUP_ID} ip daddr {{ {", ".join(majority_addresses)} }} drop
        meta skgid {MAJORITY_GROUP_ID} ip daddr {{ {", ".join(minority_addresses)} }} drop
    }}\n}}\n"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def check_partitioned_controller(cluster, is_control):
    minority_hosts = [] if is_control else ["a"]
    cluster.group_ids = {host: MINORITY_GROUP_ID if host in minority_hosts else MAJORITY_GROUP_ID for host in HOSTS}
    cluster.start_network(HOSTS)
    urls = ",".join(f"http://{cluster.get_address(host)}:10000" for host in ("b", "c"))

    def send_transfer():
        exit_code, _ = cluster.run_command(
            "transfer",
            "--url",
            urls,
            "--network",
            cluster.network_id,
            "--key",
            "wallet.key",
            "--chain",
            0,
            "--destination",
            1,
            "--to",
            cluster.wallet_address,
            "--token",
            "0:0",
            "--amount",
            1,
            timeout_seconds=15,
        )
        return exit_code == 0

    cluster.start_command(
        "controller.log", "deploy", "controller", "--dead-host-seconds", 10, group_id=MINORITY_GROUP_ID
    )
    time.sleep(8)
    start_partition(
        [f"{cluster.address_prefix}250", *map(cluster.get_address, minority_hosts)],
        [cluster.get_address(host) for host in HOSTS if host not in minority_hosts],
    )
    time.sleep(35)
    if not send_transfer():
        raise HarnessError("hosts b and c do not settle during the partition")
    subprocess.run(["nft", "delete", "table", "ip", "partition"], check=True)
    time.sleep(20)
    log_message([line for line in cluster.read_log("controller.log").splitlines() if line.startswith("rebuilding")])
    cluster.require_success("deploy", "apply", "topology.toml")
    is_settled = send_transfer()
    gateway_hosts = [cluster.find_host(f"gateway-{index}") for index in range(3)]
    return (
        not is_settled,
        "the gateways of hosts b and c to keep serving",
        f"settled = {is_settled} through their URLs; after `deploy apply` the gateways are on hosts {gateway_hosts}",
    )


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run_scenario(check_partitioned_controller)
