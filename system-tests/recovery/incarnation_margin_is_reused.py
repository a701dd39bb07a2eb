"""REC-8, REC-10, OPS-5: a recovery from an older copy of `deployment` still reuses an incarnation, and cannot finish.

As recovery_reuses_incarnation.py, but host-2 is first replaced after a power loss, before the other hosts start. Both commands then
skip to the same incarnation. With --interrupted the first replacement is an ordinary one, and the recovery's `replace-host` is killed
once it has renamed the bundle, and is repeated. With --control there is neither a power loss nor a kill.
With --later, `faketime` runs the recovery's `replace-host` 10 minutes later.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

from harness.deployment import Deployment
from harness.hosts import ADDRESS_PREFIX, HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log


def replace_host(network: Deployment, new_name, suffix, is_killed=False):
    address = f"{ADDRESS_PREFIX}{suffix}"
    shutil.rmtree(network.directory / "machines" / "host-2")
    command = (
        "deploy",
        "replace-host",
        "host-2",
        "--name",
        new_name,
        "--address",
        address,
        "--listen-address",
        address,
    )
    if is_killed:
        process = subprocess.Popen([network.binary, *command], cwd=network.directory)
        bundle = str(network.deployment / "hosts" / new_name)
        while not os.path.exists(bundle):
            if process.poll() is not None:
                raise HarnessError("replace-host exited before the kill")
        process.kill()
        process.wait()
    if "--later" in sys.argv and new_name == "host-3":
        subprocess.run(
            ["faketime", "--exclude-monotonic", "-f", "+10m", network.binary, *command],
            cwd=network.directory,
            check=True,
        )
    else:
        network.run_checked(*command)
    network.copy_bundle(new_name)


def test_recovery(network: Deployment) -> Verdict:
    is_interrupted = "--interrupted" in sys.argv
    # Both commands must run within one of the 10-minute intervals by which the margin rises.
    remaining_seconds = -time.time() % 600
    time.sleep(remaining_seconds if remaining_seconds < 90 else 0)
    network.create()
    network.gateways = network.gateways[:1]
    saved = shutil.copytree(network.deployment, network.directory / "saved")
    stopped_hosts = ["host-2"] if IS_CONTROL or is_interrupted else list(HOSTS)
    network.stop_hosts(stopped_hosts, signal.SIGKILL)
    replace_host(network, "host-2", 21)
    for name in stopped_hosts:
        network.start_host(name)
    network.run_checked("deploy", "wait")
    network.send_transfers(0, 1, 2)
    network.run_checked("deploy", "backup", "--output-directory", "backup")

    network.stop_hosts(signal_number=signal.SIGKILL)
    shutil.rmtree(network.deployment)
    saved.rename(network.deployment)
    replace_host(network, "host-3", 22, is_interrupted and not IS_CONTROL)
    key = network.run_checked("add-key", "aggregator", "--key-file", "next.key", "--deployment", network.deployment)
    shutil.rmtree(network.directory / "machines" / "host-1")
    for name in ("host-0", "host-1", "host-3"):
        network.copy_bundle(name)
        log(name, "host restore exits with", network.restore_host(name, "backup")[0])
        network.start_host(name)
    options = ("--public-key", key["public_key"], "--deployment", network.deployment, "--timeout-seconds", 25)
    exit_code, result = network.run_command("operator", "accept-loss", *options)
    if exit_code == 0:
        exit_code, result = network.run_command("deploy", "wait", "--timeout-seconds", 25)
    for path in sorted(network.directory.glob("machines/*/logs/*/node.log")):
        for line in [line for line in path.read_text().splitlines() if "cannot be passed" in line][-1:]:
            log(path.parent.name, line[:300])
    return exit_code == 0, f"expected accept-loss and deploy wait to exit with 0; got {exit_code}: {str(result)[:400]}"


run_test(test_recovery, Deployment)
