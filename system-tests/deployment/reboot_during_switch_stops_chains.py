"""OPS-4, OPS-7, BRF-2: a host restarts for 1 s as `deploy apply` stops a replica, and the groups stop until the command's timeout.

The restarted peer's gate waits for the stopped replica, and the command waits for that gate. No disk is lost.
With --control no host restarts.
"""

import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log
from harness.waiting import wait_until

HUB_ROLES = {host: {"roles": ["aggregator", "checker", "relayer", "gateway"]} for host in ["h0", "h1", "h2"]}
HOSTS = [*HUB_ROLES, "a", "b", "c", "d"]


def build_roles(drained_host):
    return HUB_ROLES | {host: {"roles": [] if host == drained_host else ["chain"]} for host in "abcd"}


def test_reboot_during_switch_stops_chains(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create(hosts=HOSTS, host_keys=build_roles("d"))
    network.command_timeout_seconds = 30
    network.write_topology(HOSTS, host_keys=build_roles("a"))
    command = network.start_logged_command("apply.log", "deploy", "apply", "topology.toml", "--timeout-seconds", 600)
    wait_until(lambda: len(network.list_installed_nodes("a")) < 2, 40, "the stop on host a", 0.001)
    if not IS_CONTROL:
        network.stop_host("b")
        time.sleep(1)
        network.start_host("b")
        log("host b runs again")
    is_settled = network.run_transfer(timeout_seconds=40)
    status = network.run_command("status", "--chain", 0, "--deployment", "deployment")[1]
    roles = [replica["role"][:46] for replica in status["chains"][0]["replicas"]]
    return is_settled, format_summary(
        "a transfer to settle within 40 s while every host runs",
        f"settled = {is_settled}, the roles {roles}, and the exit code {command.poll()} of `deploy apply`",
    )


run_test(test_reboot_during_switch_stops_chains, Deployment)
