"""AUD-7: the daily job of docs/audit.md ends with `balanced` and exit code 0, although a chain has no export that day.

On the second day chain 2 certifies three credits, and its replicas are paused during the export.
With --control they are not paused.
"""

import os
import signal

from harness.deployment import Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def run_daily_job(network: Deployment, day):
    """Returns the exit code and the result of the job's last command."""
    options = ("--state", "audit-state", "--url", f"http://{network.gateways[0]}", "--network", network.network_id)
    exit_code, result = network.run_command(
        "export", "--all-chains", "--output-directory", day, "--timeout-seconds", 8, *options
    )
    log(f"{day}: export exits with {exit_code}, failed_chains={result.get('failed_chains')}")
    return network.run_command("reconcile", day, *options)


def test_daily_job(network: Deployment) -> Verdict:
    network.create(chain_count=3)
    (network.directory / "audit-state").mkdir()
    run_daily_job(network, "day-1")
    network.send_transfers(0, 2, 3)
    certified_height = int(network.call_checked("GetCertificate", {"chain": 2})["certificate"]["header"]["height"])
    statuses = [
        network.run_checked("host", "status", "--data-directory", network.get_host_path(name, "data")) for name in HOSTS
    ]
    nodes = [
        node
        for status in statuses
        for node in status["nodes"]
        if node["node"].startswith("chain-2-") and not IS_CONTROL
    ]
    try:
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        exit_code, result = run_daily_job(network, "day-2")
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)
    audited_height = next((row["height"] for row in result.get("chains", []) if row["chain"] == 2), 0)
    return exit_code == 8 or audited_height >= certified_height, (
        f"expected exit code 8, or chain 2 audited to height {certified_height}; got exit code {exit_code}, "
        f"{result.get('result')}, missing_chains={result.get('missing_chains')} and height {audited_height}"
    )


run_test(test_daily_job, Deployment)
