"""OPS-9, P1, P4: the controller rebuilds replicas on data directories of a history that a recovery has discarded.

host-2 is down during a recovery, and is replaced by new-2. It is repaired, and `deploy apply` adds it to its zone again.
Later new-2 dies, and the controller rebuilds its nodes on host-2, which still has directories of the same names.
Five restarts after the backup raise the Raft terms of the discarded history. With --flush the replicas flush often.
With --apply there is no controller: new-2 dies first, and one `deploy apply` removes it and adds host-2.
With --control the data directory of host-2 is emptied before it is added.
"""

import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import ADDRESS_PREFIX
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until

CHAIN_COUNT = 12
CREDIT_COUNT = 10
USES_CONTROLLER = "--apply" not in sys.argv
FLUSH_SETTINGS = "".join(
    f"[settings.{role}.replication]\nflush_interval_bytes = 4096\nmin_flush_interval_ms = 100\n"
    for role in ("chain", "aggregator")
)


def start_command(network: Deployment, log_name, *arguments):
    with (network.directory / log_name).open("w") as log_file:
        process = subprocess.Popen(
            [network.binary, *arguments], cwd=network.directory, stdout=log_file, stderr=log_file
        )
    network.processes.append(process)
    return process


def send_to_every_chain(network: Deployment, count):
    with ThreadPoolExecutor(CHAIN_COUNT) as executor:
        list(
            executor.map(
                lambda chain: network.send_transfers((chain + 1) % CHAIN_COUNT, chain, count), range(CHAIN_COUNT)
            )
        )


def add_repaired_host(network: Deployment):
    if USES_CONTROLLER:
        address, topology = f"{ADDRESS_PREFIX}21", network.directory / "topology.toml"
        topology.write_text(
            topology.read_text()
            + f'[[hosts]]\nname = "new-2"\nzone = "zone-2"\naddress = "{address}"\nlisten_address = "{address}"\n'
        )
    process = start_command(
        network, "apply.log", "deploy", "apply", "topology.toml", "--timeout-seconds", "60" if USES_CONTROLLER else "15"
    )
    poll_until((network.deployment / "hosts" / "host-2" / "enrollment.bin").exists, 20)
    time.sleep(1)
    shutil.rmtree(network.get_host_path("host-2", "bundle"))
    network.copy_bundle("host-2")
    network.start_host("host-2")
    network.hosts.append("host-2")
    log("deploy apply exits with", process.wait(90))
    if USES_CONTROLLER and process.returncode != 0:
        raise HarnessError(f"`deploy apply` failed: {(network.directory / 'apply.log').read_text()[-800:]}")


def list_balances(network: Deployment):
    with ThreadPoolExecutor(CHAIN_COUNT) as executor:
        return list(
            executor.map(lambda chain: str(network.get_balance_or_error(chain, 1, 12))[:150], range(CHAIN_COUNT))
        )


def test_rebuild(network: Deployment) -> Verdict:
    settings = FLUSH_SETTINGS if "--flush" in sys.argv else ""
    network.has_controller = True
    network.create(CHAIN_COUNT, settings=settings)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    for _ in range(5):
        network.restart_hosts()
        network.run_checked("deploy", "wait")
    send_to_every_chain(network, 80)
    network.stop_hosts(signal_number=signal.SIGKILL)
    network.replace_host("host-2", "new-2", 21)
    log("recovery:", network.recover_network("backup"))
    if IS_CONTROL:
        network.delete_data("host-2")
    if USES_CONTROLLER:
        add_repaired_host(network)
        start_command(network, "controller.log", "deploy", "controller", "--dead-host-seconds", "5")
    send_to_every_chain(network, CREDIT_COUNT)
    network.run_checked("deploy", "wait")

    log("new-2 dies")
    network.stop_hosts(["new-2"], signal.SIGKILL)
    network.gateways = network.gateways[:2]
    if USES_CONTROLLER:
        time.sleep(25)
        log(
            "controller:",
            [line for line in (network.directory / "controller.log").read_text().splitlines() if "replica" in line],
        )
    else:
        add_repaired_host(network)
        time.sleep(5)
    log("deploy wait exits with", network.run_command("deploy", "wait", "--timeout-seconds", 10)[0])
    log("roles and heights:", [network.describe_replicas(chain) for chain in range(CHAIN_COUNT)])
    expected_balance = INITIAL_BALANCE + CREDIT_COUNT
    balances = list_balances(network)
    if set(balances) == {str(expected_balance)}:
        # The new history passes the log index at which the discarded one ends. Then one host makes a planned stop.
        send_to_every_chain(network, 100)
        expected_balance += 100
        network.stop_hosts(["host-1"])
        network.gateways = network.gateways[:1]
        time.sleep(3)
        balances = list_balances(network)
    log("after the rebuild:", balances)
    panicked_nodes = sorted({line.split(":")[0] for line in network.list_crashes() if "panic" in line})

    # The two hosts that never failed must still hold every credit.
    network.stop_hosts()
    network.delete_data("host-2")
    for name in ("host-0", "host-1", "host-2"):
        network.start_host(name)
    final_balances = list_balances(network)
    log("with only the two other disks:", final_balances)
    failure_count, loss_count = (
        sum(balance != str(expected_balance) for balance in values) for values in (balances, final_balances)
    )
    return not (failure_count or loss_count or panicked_nodes), (
        f"expected the certified balance on all {CHAIN_COUNT} chains after the rebuild; got {failure_count} chains without it, "
        f"{loss_count} still without it after deleting the rebuilt replicas, and panics of {panicked_nodes}"
    )


run_test(test_rebuild, Deployment)
