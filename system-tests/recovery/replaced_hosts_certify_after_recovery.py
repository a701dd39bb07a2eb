"""OPS-5, SEC-9, MON-1, P1, P4: hosts that were replaced during a recovery return, and go on certifying the discarded history.

Two of three hosts stop responding (SIGSTOP, as for suspended machines). The operator stops the third, runs `replace-host`
for the two, and recovers. The two then resume, and can reach every node. A client that has the old and the new URLs pays.
With --power-loss all three hosts lose power instead, are replaced, and start their services again when the power returns.
With --control only one host stops responding and returns, and a second one is destroyed.
"""

import os
import signal
import sys
import time
import tomllib
import urllib.error
import urllib.request

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

AMOUNT = 900_000
SETTLE_SECONDS = 90  # Above the 80 s within which a node learns of a missed change.


def list_process_ids(network: Deployment, name):
    status = network.run_checked("host", "status", "--data-directory", network.get_host_path(name, "data"))
    return [network.supervisors[name].pid, *(node["pid"] for node in status["nodes"])]


def fetch_readiness(config_file):
    address = tomllib.loads(config_file.read_text())["monitoring_listen_address"]
    try:
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://{address}/readyz", timeout=5)
            .status
        )
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return None


def test_return(network: Deployment) -> Verdict:
    has_power_loss = "--power-loss" in sys.argv
    network.create()
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    network.send_transfers(0, 1, 5)
    original_gateways = list(network.gateways)
    replaced_hosts = HOSTS if has_power_loss else HOSTS[:2]
    returning_hosts = replaced_hosts[:1] if IS_CONTROL else replaced_hosts
    paused_ids = [] if has_power_loss else [pid for name in returning_hosts for pid in list_process_ids(network, name)]
    try:
        for process_id in paused_ids:
            os.kill(process_id, signal.SIGSTOP)
        network.stop_hosts([name for name in HOSTS if has_power_loss or name not in returning_hosts], signal.SIGKILL)
        for index, name in enumerate(replaced_hosts):
            network.replace_host(name, f"new-{index}", 21 + index)
        log("recovery:", network.recover_network("backup", lost_hosts=()))
    finally:
        for process_id in paused_ids:
            os.kill(process_id, signal.SIGCONT)
    for name in returning_hosts if has_power_loss else ():
        network.start_host(name)
    time.sleep(SETTLE_SECONDS)
    log("operator publish:", network.run_operator("publish"))
    log("deploy status exits with", network.run_command("deploy", "status")[0])
    config_files = [
        path
        for name in returning_hosts
        for path in sorted(network.get_host_path(name, "bundle").glob("nodes/*/node.toml"))
    ]
    log("/readyz of the replaced nodes:", {path.parent.name: fetch_readiness(path) for path in config_files})

    urls = [f"--url=http://{address}" for address in dict.fromkeys(original_gateways + network.gateways)]
    exit_code, result = network.run_command(
        "transfer", *urls, "--network", network.network_id, "--key", "wallet-0.key", "--chain", 0, "--destination", 1,
        "--to", network.wallets[1].address, "--token", "GOLD", "--amount", AMOUNT,
    )  # fmt: skip
    log("transfer:", exit_code, result)
    time.sleep(3)
    credited_amount = network.get_balance(1, 1) - INITIAL_BALANCE
    return exit_code != 0 or credited_amount == AMOUNT, (
        f"expected the recovered network to hold a confirmed transfer of {AMOUNT} units from {SETTLE_SECONDS} s after "
        f"`accept-loss`; got exit code {exit_code} from `transfer`, and a credit of {credited_amount}"
    )


run_test(test_return, Deployment)
