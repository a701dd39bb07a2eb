#!/usr/bin/env python3
"""Repeats `host restore` before `accept-loss`, on a host whose aggregator replica has entered a second history since.

Crashes during the first start can cause that history. Here, the two other hosts are restored again, except with --control.
"""

from network import HOSTS, HarnessError, Network, run_test, wait_until


def wait_for_aggregator(network: Network) -> None:
    """Waits until each aggregator replica has caught up, which removes its marker."""
    network.run_operator("registry")
    if not wait_until(lambda: not any(network.directory.glob("machines/*/data/aggregator-*/data/restored")), 60):
        raise HarnessError("an aggregator replica has not caught up")


def test_repeated_restore(network: Network, is_control: bool) -> tuple[bool, str]:
    network.create()
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    network.restore_network("backup")
    wait_for_aggregator(network)
    network.stop_hosts()
    for name in () if is_control else HOSTS[1:]:
        network.delete_data(name)
        if (outcome := network.restore_host(name, "backup"))[0]:
            raise HarnessError(f"`host restore` on {name} failed: {outcome}")
    network.restart_hosts()
    wait_for_aggregator(network)
    network.stop_hosts()
    exit_code, result = network.restore_host(HOSTS[0], "backup")
    return exit_code == 0, f"expected the repeat to succeed; got exit code {exit_code}: {result}"


run_test(test_repeated_restore)
