"""REC: `accept-loss` fails if every host was lost while the controller withheld a replacement.

One host dies, the controller assigns its nodes to a standby, and the other machines fail before the replacements start.
The operator then follows docs/recovery.md with the latest `deployment`.
--controller  the controller runs during the recovery
--chain-only  the dead host has no replica of the aggregator
--control     the replacements have caught up before the other machines fail
"""

import shutil
import sys
import time

from cluster import Cluster, get_error_message, log_message, run_scenario, wait_until


def check_recovery(cluster: Cluster, is_control: bool) -> tuple[bool, str, str]:
    hosts, roles = ["h0", "h1", "h2", "h3"], {}
    if "--chain-only" in sys.argv:
        roles = {host: {"roles": ["aggregator", "checker", "relayer", "gateway"]} for host in hosts[:3]}
        roles |= {host: {"roles": ["chain"]} for host in "wxyz"}
        hosts = list(roles)
    cluster.start_network(hosts, host_keys=roles)
    cluster.send_transfer()
    cluster.require_success("deploy", "backup", "--output-directory", "backup")
    node = "chain-0-replica-0" if roles else "aggregator-replica-0"
    dead_host = cluster.find_host(node)
    controller = cluster.start_command("controller.log", "deploy", "controller", "--dead-host-seconds", 10)
    time.sleep(3)
    cluster.stop_machine(dead_host)
    hosts.remove(dead_host)
    wait_until(lambda: f"rebuilding {node}" in cluster.read_log("controller.log"), 60, "the assignment")
    time.sleep(0.6)
    if is_control:
        wait_until(lambda: f"{node} has caught up" in cluster.read_log("controller.log"), 60, "the rebuild")
        time.sleep(3)
    for host in hosts:
        cluster.stop_machine(host)
    controller.kill()
    time.sleep(1)
    log_message(cluster.read_log("controller.log"))

    target = ("--deployment", "deployment")
    public_key = cluster.require_success("add-key", "aggregator", "--key-file", "next.key", *target)["public_key"]
    if "--controller" in sys.argv:
        cluster.start_command("controller-2.log", "deploy", "controller")
        time.sleep(2)
    for host in hosts:
        directory = cluster.get_machine_directory(host)
        shutil.rmtree(directory)
        cluster.copy_bundle(host)
        options = ("--bundle", directory / "bundle", "--data-directory", directory / "data")
        cluster.require_success("host", "restore", "backup", *options)
        cluster.start_machine(host)
    time.sleep(8)
    exit_code, result = cluster.run_command("operator", "accept-loss", "--public-key", public_key, *target)
    if exit_code:
        cluster.run_command(
            "operator", "accept-loss", "--force", "--public-key", public_key, *target, timeout_seconds=10
        )
    is_settled = cluster.send_transfer()
    cluster.run_command("deploy", "wait", timeout_seconds=10)
    log_message(cluster.run_command("operator", "publish", *target))
    if "--controller" in sys.argv:
        log_message(cluster.read_log("controller-2.log"))
    elif exit_code:
        cluster.start_command("controller-2.log", "deploy", "controller")
        time.sleep(10)
        log_message("after the controller's start:")
        cluster.run_command("operator", "accept-loss", "--public-key", public_key, *target)
    return exit_code != 0 or not is_settled, "`accept-loss` to succeed", get_error_message(result)


run_scenario(check_recovery)
