"""OPS-3, REP-11 (L18): after the loss of every disk, `deploy init` without --force resets the network.

The generated directory is copied to the operator's machine, which initializes with --force, as the refusal advises.
The original keeps a valid marker. With --previous, release 0.2.0 generates and initializes, and an early copy is used.
With --control the original is initialized, and the copy is used later.
"""

import shutil
import sys

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.workspace import get_binary, get_released_binary


def test_initialization(network: Deployment) -> Verdict:
    run_checked, is_previous = network.run_checked, "--previous" in sys.argv and not IS_CONTROL
    uses_original_later = not IS_CONTROL and not is_previous

    def run_and_copy(*arguments, **options):
        if arguments[:2] == ("deploy", "init"):
            shutil.copytree(network.deployment, network.directory / "copy")
            if uses_original_later:
                log("in the copy:", network.run_command(*arguments, "--deployment", "copy"))
                arguments += ("--deployment", "copy", "--force")
        return run_checked(*arguments, **options)

    network.run_checked = run_and_copy
    if is_previous:
        network.binary = get_released_binary("0.2.0")
    network.create()
    network.send_transfers(0, 1, 1)
    network.binary = get_binary()
    network.stop_hosts()
    for name in HOSTS:
        network.delete_data(name)
        network.start_host(name)
    exit_code, result = network.run_command(
        "deploy", "init", "--deployment", "deployment" if uses_original_later else "copy"
    )
    log("deploy init:", exit_code, result)
    summary = f"expected the second `deploy init` to refuse; got exit code {exit_code}"
    if exit_code != 0:
        return True, summary
    return False, f"{summary}, and the balance went from {INITIAL_BALANCE + 1} to {network.get_balance(1, 1)}"


run_test(test_initialization, Deployment)
