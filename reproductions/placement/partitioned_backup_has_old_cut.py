"""REC-4: `deploy backup` exits 0 with a cut from before a partition, and lacks transfers that settled before it began.

The zone of the operator's machine and host c is partitioned from hosts a and b, which keep settling. In the control the
operator's machine is on their side. The script needs root and `nft`, and runs in a network namespace of its own.
"""

import os
import subprocess
import sys
import time

from cluster import HarnessError, log_message, run_scenario

HOSTS = ["a", "b", "c"]
MINORITY_GROUP_ID, MAJORITY_GROUP_ID = 61001, 61002


def start_partition(cluster):
    rules = f"""table ip partition {{ chain output {{ type filter hook output priority 0;
        meta skgid {MINORITY_GROUP_ID} ip daddr {{ {cluster.get_address("a")}, {cluster.get_address("b")} }} drop
        meta skgid {MAJORITY_GROUP_ID} ip daddr {cluster.get_address("c")} drop
    }}\n}}\n"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def check_backup(cluster, is_control):
    cluster.has_controller = False
    cluster.group_ids = {"a": MAJORITY_GROUP_ID, "b": MAJORITY_GROUP_ID, "c": MINORITY_GROUP_ID}
    cluster.start_network(HOSTS)
    start_partition(cluster)
    time.sleep(5)
    options = ("--url", f"http://{cluster.get_address('a')}:10000", "--network", cluster.network_id)
    transfer_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 1))
    for _ in range(5):
        cluster.require_success(
            "transfer",
            *options,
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
            is_logged=False,
        )
    prefix = ("setpriv", "--regid", str(MAJORITY_GROUP_ID if is_control else MINORITY_GROUP_ID), "--clear-groups")
    exit_code, report = cluster.run_command(
        "deploy", "backup", "--output-directory", "backup", prefix=prefix, timeout_seconds=10
    )
    log_message(report)
    if exit_code != 0:
        if is_control:
            raise HarnessError(f"`deploy backup` exited with {exit_code} beside a majority")
        return False, "a failure or a current cut", f"exit code {exit_code}"
    return (
        report["cut_time"] < transfer_time,
        f"a failure, or a cut with the 5 transfers that settled after {transfer_time}",
        f"exit code 0 and the cut {report['cut_time']}",
    )


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run_scenario(check_backup)
