"""Repeats `host restore` before `accept-loss`, on a host whose aggregator replica has entered a second history since.

Crashes during the first start can cause that history. Here, the two other hosts are restored again, except with --control.
"""

from harness.deployment import Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.waiting import poll_until


def wait_for_aggregator(network: Deployment) -> None:
    """Waits until each aggregator replica has caught up, which removes its marker."""
    network.run_operator("registry")
    if not poll_until(lambda: not any(network.directory.glob("machines/*/data/aggregator-*/data/restored")), 60):
        raise HarnessError("an aggregator replica has not caught up")


def test_repeated_restore(network: Deployment) -> Verdict:
    network.create()
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    network.restore_network("backup")
    wait_for_aggregator(network)
    network.stop_hosts()
    for name in () if IS_CONTROL else HOSTS[1:]:
        network.delete_data(name)
        if (outcome := network.restore_host(name, "backup"))[0]:
            raise HarnessError(f"`host restore` on {name} failed: {outcome}")
    network.restart_hosts()
    wait_for_aggregator(network)
    network.stop_hosts()
    exit_code, result = network.restore_host(HOSTS[0], "backup")
    return exit_code == 0, f"expected the repeat to succeed; got exit code {exit_code}: {result}"


run_test(test_repeated_restore, Deployment)
