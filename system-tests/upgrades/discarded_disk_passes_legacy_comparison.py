"""L5 again: a disk that a recovery by 0.2.0 discarded is merged at the upgrade, if its group has had a later election.

host-0 returns on its original disk at the first start of the current release. With --control it keeps its current disk.
With --no-election the group has no election between the recovery and the upgrade.
"""

import shutil
import signal
import sys
import time

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.workspace import get_binary, get_released_binary


def check_aggregator(network: Deployment):
    """Restarts the other two hosts in turn, so that the returned aggregator replica may lead."""
    sequences = []
    for name in ("host-1", "host-2") * 6:
        network.restart_hosts([name], signal.SIGKILL)
        time.sleep(5)
        status = network.call_until_final("GetNetworkStatus", {}, 8)
        log(name, str(status)[:600])
        sequences += [int(status["checkpoint"]["sequence"])] if "checkpoint" in status else []
    log("crashes:", network.list_crashes()[:4])
    lines = (network.get_host_path("host-0", "logs") / "aggregator-replica-0" / "node.log").read_text().splitlines()
    log("\n".join(line[:300] for line in lines[-12:]))
    return sequences == sorted(set(sequences)) and len(
        sequences
    ) == 12, f"expected 12 rising sequences; got {sequences}"


def test_upgrade(network: Deployment) -> Verdict:
    def log_roles(step):
        log(step, [network.describe_replicas(chain) for chain in (0, 1)])

    def restart_network():
        network.restart_hosts(signal_number=signal.SIGKILL)
        network.run_checked("deploy", "wait")

    network.binary = get_released_binary("0.2.0")
    network.create()
    network.send_transfers(0, 1, 3)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    restart_network()
    for _ in range(250):
        network.submit_operation(network.sign_withdrawal(0, 1, 100))["receipt"]
    log_roles("lost history:")
    network.stop_hosts(signal_number=signal.SIGKILL)
    data, original = network.get_host_path("host-0", "data"), network.directory / "original"
    shutil.copytree(data, original)
    network.recover_network("backup")
    network.send_transfers(0, 1, 20)
    log_roles("recovered:")
    if "--no-election" not in sys.argv:
        restart_network()
    network.send_transfers(0, 1, 2)
    log_roles("before the upgrade:")
    network.stop_hosts()
    if not IS_CONTROL:
        shutil.rmtree(data)
        original.rename(data)
    network.binary = get_binary()
    network.restart_hosts()
    exit_code, result = network.run_command("deploy", "wait", "--timeout-seconds", 20)
    log("deploy wait:", exit_code, result)
    if exit_code != 0:
        return "diverged" in str(result), f"expected a healthy network or `diverged`; got {result}"
    network.gateways = network.gateways[:1]
    if "--aggregator" in sys.argv:
        return check_aggregator(network)
    failures = []
    # A rolling restart, as docs/deployment.md allows once `deploy wait` succeeds.
    for name in ("host-1", "host-2") * 2:
        network.restart_hosts([name])
        time.sleep(7)
        log_roles(f"after the restart of {name}:")
        status = network.call("GetNetworkStatus", {})
        log(
            "aggregator:", status.get("checkpoint", status).get("sequence"), status.get("problems"), status.get("error")
        )
        for chain, expected in enumerate((INITIAL_BALANCE - 25, INITIAL_BALANCE + 25)):
            if (balance := network.get_balance_or_error(chain, chain, 3)) != expected:
                failures.append((chain, balance))
    log("status:", network.run_command("status", "--deployment", "deployment"))
    log("crashes:", len(crashes := network.list_crashes()), crashes[:8])
    return (
        not failures,
        f"expected `diverged`, or the current balances after `deploy wait` succeeded; got {failures or 'those'}",
    )


run_test(test_upgrade, Deployment)
