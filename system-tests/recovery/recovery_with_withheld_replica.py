"""REC: `accept-loss` fails if every host was lost while the controller withheld a replacement.

One host dies, the controller assigns its nodes to a standby, and the other machines fail before the replacements start.
The operator then follows docs/recovery.md with the latest `deployment`.
--controller  the controller runs during the recovery
--chain-only  the dead host has no replica of the aggregator
--during-switch  the controller is killed while it writes the assignment
--control     the replacements have caught up before the other machines fail
"""

import shutil
import sys
import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log
from harness.waiting import wait_until
from harness.workspace import describe_error


def test_recovery_with_withheld_replica(network: Deployment) -> Verdict:
    network.has_controller = True
    hosts, roles = ["h0", "h1", "h2", "h3"], {}
    if "--chain-only" in sys.argv:
        roles = {host: {"roles": ["aggregator", "checker", "relayer", "gateway"]} for host in hosts[:3]}
        roles |= {host: {"roles": ["chain"]} for host in "wxyz"}
        hosts = list(roles)
    network.create(hosts=hosts, host_keys=roles)
    network.command_timeout_seconds = 30
    network.run_transfer()
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    node = "chain-0-replica-0" if roles else "aggregator-replica-0"
    dead_host = network.find_planned_host(node)
    controller = network.start_logged_command("controller.log", "deploy", "controller", "--dead-host-seconds", 10)
    time.sleep(3)
    network.stop_host(dead_host)
    hosts.remove(dead_host)
    if "--during-switch" in sys.argv and not IS_CONTROL:
        wait_until(lambda: node in network.list_planned_nodes("h3"), 60, "the first moved directory", 0.0002)
        controller.kill()
    else:
        wait_until(lambda: f"rebuilding {node}" in network.read_log("controller.log"), 60, "the assignment")
        time.sleep(0.6)
    if IS_CONTROL:
        wait_until(lambda: f"{node} has caught up" in network.read_log("controller.log"), 60, "the rebuild")
        time.sleep(3)
    for host in hosts:
        network.stop_host(host)
    controller.kill()
    time.sleep(1)
    log(network.read_log("controller.log"))

    target = ("--deployment", "deployment")
    public_key = network.run_checked("add-key", "aggregator", "--key-file", "next.key", *target)["public_key"]
    if "--controller" in sys.argv:
        network.start_logged_command("controller-2.log", "deploy", "controller")
        time.sleep(2)
    for host in hosts:
        directory = network.get_host_path(host)
        shutil.rmtree(directory)
        network.copy_bundle(host)
        options = ("--bundle", directory / "bundle", "--data-directory", directory / "data")
        network.run_checked("host", "restore", "backup", *options)
        network.start_host(host)
    time.sleep(8)
    exit_code, result = network.run_command("operator", "accept-loss", "--public-key", public_key, *target)
    if exit_code:
        network.run_command(
            "operator", "accept-loss", "--force", "--public-key", public_key, *target, timeout_seconds=10
        )
    is_settled = network.run_transfer()
    network.run_command("deploy", "wait", timeout_seconds=10)
    log(network.run_command("operator", "publish", *target))
    if "--controller" in sys.argv:
        log(network.read_log("controller-2.log"))
    elif exit_code:
        network.start_logged_command("controller-2.log", "deploy", "controller")
        time.sleep(10)
        log("after the controller's start:")
        network.run_command("operator", "accept-loss", "--public-key", public_key, *target)
    return (exit_code == 0 and is_settled), format_summary("`accept-loss` to succeed", describe_error(result))


run_test(test_recovery_with_withheld_replica, Deployment)
