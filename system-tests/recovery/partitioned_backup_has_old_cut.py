"""REC-4: `deploy backup` exits 0 with a cut from before a partition, and lacks transfers that settled before it began.

The zone of the operator's machine and host c is partitioned from hosts a and b, which keep settling. In the control the
operator's machine is on their side.
"""

import time

from harness.deployment import Deployment
from harness.firewall import run_nft
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary, log

HOSTS = ["a", "b", "c"]
MINORITY_GROUP_ID, MAJORITY_GROUP_ID = 61001, 61002


def start_partition(network: Deployment):
    rules = f"""table ip partition {{ chain output {{ type filter hook output priority 0;
        meta skgid {MINORITY_GROUP_ID} ip daddr {{ {network.get_address("a")}, {network.get_address("b")} }} drop
        meta skgid {MAJORITY_GROUP_ID} ip daddr {network.get_address("c")} drop
    }}\n}}\n"""
    run_nft(rules)


def test_partitioned_backup_has_old_cut(network: Deployment) -> Verdict:
    network.group_ids = {"a": MAJORITY_GROUP_ID, "b": MAJORITY_GROUP_ID, "c": MINORITY_GROUP_ID}
    network.create(hosts=HOSTS)
    network.command_timeout_seconds = 30
    start_partition(network)
    time.sleep(5)
    options = ("--url", f"http://{network.get_address('a')}:10000", "--network", network.network_id)
    transfer_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 1))
    for _ in range(5):
        network.run_checked(
            "transfer",
            *options,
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
        )
    prefix = ("setpriv", "--regid", str(MAJORITY_GROUP_ID if IS_CONTROL else MINORITY_GROUP_ID), "--clear-groups")
    exit_code, report = network.run_command(
        "deploy", "backup", "--output-directory", "backup", prefix=prefix, timeout_seconds=10
    )
    log(report)
    if exit_code != 0:
        if IS_CONTROL:
            raise HarnessError(f"`deploy backup` exited with {exit_code} beside a majority")
        return True, format_summary("a failure or a current cut", f"exit code {exit_code}")
    return report["cut_time"] >= transfer_time, format_summary(
        f"a failure, or a cut with the 5 transfers that settled after {transfer_time}",
        f"exit code 0 and the cut {report['cut_time']}",
    )


run_test(test_partitioned_backup_has_old_cut, Deployment)
