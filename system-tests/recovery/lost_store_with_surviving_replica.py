"""REC-10, REC-11, OBJ-6: a recovery onto an empty object store fails if one replica of a chain has survived.

Two hosts and the store's contents are lost. The operator leaves the third host's chain data, as step 1 says.
With --control the third host's disk is lost too, and the recovery succeeds.
"""

import os
import random
import shutil
import signal
import subprocess
import time

from harness.deployment import Deployment
from harness.hosts import HOSTS
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until

S3_PORT = random.randrange(20000, 30000, 20)
SETTINGS = (
    "[settings.chain]\nseal_delay_ms = 0\n[settings.chain.replication]\nflush_interval_bytes = 32768\n"
    "min_flush_interval_ms = 500\noffload_delay_ms = 15000\nmin_segment_bytes = 4096\n"
)


def start_store(network: Deployment):
    """Starts an empty store. A later one has the first one's S3 port and credentials."""
    index = len(network.processes)
    directory, log_path = network.directory / f"store-{index}", network.directory / f"store-{index}.log"
    if index > 0:
        shutil.copytree(network.directory / "store-0" / "credentials", directory / "credentials")
    ports = [S3_PORT, *range(S3_PORT + 1 + 7 * index, S3_PORT + 8 + 7 * index)]
    arguments: list = [
        f"{os.environ['BUTTONWOOD_CHECKOUT']}/scripts/start-object-store",
        directory,
        "2",
        "127.0.0.1",
        *map(str, ports),
    ]
    with log_path.open("w") as log_file:
        network.processes.append(subprocess.Popen(arguments, stdout=log_file, stderr=log_file))
    if not poll_until((directory / "object-store.toml").exists, 40):
        raise HarnessError(f"the object store did not start within 40 s: {log_path.read_text()[-1500:]}")
    return (directory / "object-store.toml").read_text()


def send_slowly(network: Deployment, duration_seconds):
    deadline = time.time() + duration_seconds
    while time.time() < deadline:
        network.submit_operation(network.sign_withdrawal(0, 1, 1), timeout_seconds=2)
        time.sleep(0.05)


def test_recovery(network: Deployment) -> Verdict:
    network.create(settings=SETTINGS + start_store(network))
    operation = network.sign_withdrawal(0, 1, 500, MANUAL)
    network.submit_operation(operation)["receipt"]
    network.send_transfers(0, 1, 400)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    send_slowly(network, 30)  # The history before the cut passes offload_delay_ms, and moves to the store.

    network.stop_hosts(signal_number=signal.SIGKILL)
    network.processes[0].kill()
    network.processes[0].wait()
    start_store(network)
    try:
        public_key = network.restore_network("backup", HOSTS if IS_CONTROL else HOSTS[:2])
    except HarnessError as error:
        if IS_CONTROL or "an object that the store lacks" not in str(error):
            raise
        log("the operator moves the survivor away, as told:", error)
        public_key = network.restore_network("backup", HOSTS[2:])
    options = ("--deployment", network.deployment, "--timeout-seconds", 25)
    log("accept-loss:", network.run_command("operator", "accept-loss", "--public-key", public_key, *options))
    send_slowly(network, 5)
    log(
        "deploy backup:",
        network.run_command("deploy", "backup", "--output-directory", "next-backup", "--timeout-seconds", 10),
    )
    request = {"source": 0, "sender": operation.sender, "transferId": operation.transfer_id}
    result = network.call_until_final("GetReceipt", request, 15)
    log(network.describe_replicas(0))
    if "error" in result:
        network.stop_hosts()
        network.delete_data(HOSTS[2], "chain-*")
        network.copy_bundle(HOSTS[2])
        log("a second host restore, with the current bundle:", network.restore_host(HOSTS[2], "backup"))
    return "error" not in result, f"expected the receipt from before the cut; got {result.get('error', 'it')}"


run_test(test_recovery, Deployment)
