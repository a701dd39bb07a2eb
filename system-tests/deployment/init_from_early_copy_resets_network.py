"""OPS-3, REP-11: after the loss of every disk, `deploy init` in an early copy of `deployment` resets the network.

The copy is from before the first `deploy init`. The command succeeds, and a settled transfer is undone.
With --control the copy is from after it, and the command fails without initializing a group.
With --snapshot the marker file returns with its inode, as after the rollback of a file system's snapshot.
"""

import shutil
import signal
import sys

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log


def test_initialization(network: Deployment) -> Verdict:
    copy_directory, run_checked = network.directory / "deployment-copy", network.run_checked
    marker, saved_marker = network.deployment / "operator" / "uninitialized", network.directory / "saved-marker"

    def run_and_copy(*arguments, **options):
        result = run_checked(*arguments, **options)
        if arguments[:2] == ("deploy", "init" if IS_CONTROL else "generate"):
            shutil.copytree(network.deployment, copy_directory)
            if marker.exists():
                saved_marker.hardlink_to(marker)
        return result

    network.run_checked = run_and_copy
    network.create()
    network.send_transfers(0, 1, 1)

    # After SIGTERM a supervisor waits for its nodes, so none writes during the deletion.
    network.stop_hosts(signal_number=signal.SIGTERM)
    if "--snapshot" in sys.argv and not IS_CONTROL:
        saved_marker.rename(marker)
    else:
        shutil.rmtree(network.deployment)
        shutil.copytree(copy_directory, network.deployment)
    for name in HOSTS:
        network.delete_data(name)
        network.start_host(name)
    exit_code, result = network.run_command("deploy", "init", "--timeout-seconds", 10 if IS_CONTROL else 60)
    log("deploy init:", exit_code, result)
    summary = f"expected the second `deploy init` to refuse; got exit code {exit_code}"
    if exit_code != 0:
        if "initialized" not in str(result):
            raise HarnessError(f"`deploy init` failed for an unrelated reason: {result}")
        return True, summary
    balance = network.get_balance(1, 1)
    return False, f"{summary}, and the recipient's balance went from {INITIAL_BALANCE + 1} to {balance}"


run_test(test_initialization, Deployment)
