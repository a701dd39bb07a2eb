"""OPS-11: the zone of the controller and host a is partitioned from zones b and c, which keep settling.

The control partitions the controller from all three hosts.
"""

import subprocess
import time

from harness.deployment import Deployment
from harness.firewall import run_nft
from harness.hosts import ADDRESS_PREFIX
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary, log

HOSTS = ["a", "b", "c"]
MINORITY_GROUP_ID, MAJORITY_GROUP_ID = 61001, 61002


def start_partition(minority_addresses, majority_addresses):
    rules = f"""table ip partition {{ chain output {{ type filter hook output priority 0;
        meta skgid {MINORITY_GROUP_ID} ip daddr {{ {", ".join(majority_addresses)} }} drop
        meta skgid {MAJORITY_GROUP_ID} ip daddr {{ {", ".join(minority_addresses)} }} drop
    }}\n}}\n"""
    run_nft(rules)


def test_partitioned_controller(network: Deployment) -> Verdict:
    network.has_controller = True
    minority_hosts = [] if IS_CONTROL else ["a"]
    network.group_ids = {host: MINORITY_GROUP_ID if host in minority_hosts else MAJORITY_GROUP_ID for host in HOSTS}
    network.create(hosts=HOSTS)
    network.command_timeout_seconds = 30
    urls = ",".join(f"http://{network.get_address(host)}:10000" for host in ("b", "c"))

    def send_transfer():
        exit_code, _ = network.run_command(
            "transfer",
            "--url",
            urls,
            "--network",
            network.network_id,
            "--key",
            "wallet-0.key",
            "--chain",
            0,
            "--destination",
            1,
            "--to",
            network.wallets[0].address,
            "--token",
            "0:0",
            "--amount",
            1,
            timeout_seconds=15,
        )
        return exit_code == 0

    network.start_logged_command(
        "controller.log", "deploy", "controller", "--dead-host-seconds", 10, group_id=MINORITY_GROUP_ID
    )
    time.sleep(8)
    start_partition(
        [f"{ADDRESS_PREFIX}250", *map(network.get_address, minority_hosts)],
        [network.get_address(host) for host in HOSTS if host not in minority_hosts],
    )
    time.sleep(35)
    if not send_transfer():
        raise HarnessError("hosts b and c do not settle during the partition")
    subprocess.run(["nft", "delete", "table", "ip", "partition"], check=True)
    time.sleep(20)
    log([line for line in network.read_log("controller.log").splitlines() if line.startswith("rebuilding")])
    network.run_checked("deploy", "apply", "topology.toml")
    is_settled = send_transfer()
    gateway_hosts = [network.find_planned_host(f"gateway-{index}") for index in range(3)]
    return is_settled, format_summary(
        "the gateways of hosts b and c to keep serving",
        f"settled = {is_settled} through their URLs; after `deploy apply` the gateways are on hosts {gateway_hosts}",
    )


run_test(test_partitioned_controller, Deployment)
