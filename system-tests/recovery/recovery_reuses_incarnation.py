"""REC-8, REC-10: a recovery cannot finish if the saved `deployment` precedes one replacement of a host.

host-2 is replaced after `deployment` was saved, and a backup follows. Later host-1 and host-2 lose their disks, and the operator
follows docs/recovery.md with the saved copy. With --all-disks-lost host-0 loses its disk too.
With --control `deployment` is saved after the replacement.
"""

import shutil
import signal
import sys

from harness.deployment import Deployment
from harness.hosts import ADDRESS_PREFIX, HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def replace_host(network: Deployment, name, suffix):
    address = f"{ADDRESS_PREFIX}{suffix}"
    shutil.rmtree(network.directory / "machines" / name)
    network.run_checked("deploy", "replace-host", name, "--address", address, "--listen-address", address)
    network.copy_bundle(name)


def test_recovery(network: Deployment) -> Verdict:
    network.create()
    network.gateways = network.gateways[:1]
    saved = network.directory / "saved"
    if not IS_CONTROL:
        shutil.copytree(network.deployment, saved)
    network.stop_hosts(["host-2"], signal.SIGKILL)
    replace_host(network, "host-2", 21)
    network.start_host("host-2")
    network.run_checked("deploy", "wait")
    if IS_CONTROL:
        shutil.copytree(network.deployment, saved)
    network.send_transfers(0, 1, 2)
    network.run_checked("deploy", "backup", "--output-directory", "backup")

    network.stop_hosts(signal_number=signal.SIGKILL)
    shutil.rmtree(network.deployment)
    saved.rename(network.deployment)
    replace_host(network, "host-2", 22)
    public_key = network.restore_network("backup", HOSTS if "--all-disks-lost" in sys.argv else HOSTS[1:])
    options = ("--public-key", public_key, "--deployment", network.deployment, "--timeout-seconds", 25)
    exit_code, result = network.run_command("operator", "accept-loss", *options)
    if exit_code == 0:
        log("accept-loss exited with 0")
        exit_code, result = network.run_command("deploy", "wait", "--timeout-seconds", 25)
    for path in sorted(network.directory.glob("machines/*/logs/*/node.log")):
        for line in [line for line in path.read_text().splitlines() if "cannot be passed" in line][-1:]:
            log(path.parent.name, line[:300])
    return exit_code == 0, f"expected accept-loss and deploy wait to exit with 0; got {exit_code}: {str(result)[:400]}"


run_test(test_recovery, Deployment)
