"""OPS-12, REP-9: the operator's key is rotated, and later hosts b and c are replaced. Then host a loses its data disk.

The control leaves out the rotation.
"""

import shutil
import time

from cluster import get_error_message, log_message, run_scenario


def check_lost_disk(cluster, is_control):
    cluster.has_controller = False
    cluster.start_network(["a", "b", "c"])
    if not is_control:
        cluster.require_success("operator", "rotate-key", "operator", "--deployment", "deployment")
    for host in ("b", "c"):
        name, address = f"{host}2", cluster.get_address(f"{host}2")
        cluster.stop_machine(host)
        time.sleep(0.5)
        cluster.require_success(
            "deploy", "replace-host", host, "--name", name, "--address", address, "--listen-address", address
        )
        cluster.copy_bundle(name)
        cluster.start_machine(name)
        cluster.require_success("deploy", "wait")
    cluster.stop_machine("a")
    time.sleep(0.5)
    shutil.rmtree(cluster.get_machine_directory("a") / "data")
    cluster.start_machine("a")
    time.sleep(3)
    publication = cluster.require_success("operator", "publish", "--deployment", "deployment")
    exit_code, result = cluster.run_command("deploy", "wait", timeout_seconds=90)
    if exit_code != 0:
        cluster.stop_machine("a")
        cluster.copy_bundle("a")
        time.sleep(0.5)
        cluster.start_machine("a")
        log_message(f"workaround: with its bundle copied again, exit code {cluster.run_command('deploy', 'wait')[0]}")
    return (
        exit_code != 0,
        "host a to fetch the registry again and catch up",
        f"{publication['unreached_node_count']} nodes unreached by `operator publish`; {get_error_message(result)[:230]}",
    )


run_scenario(check_lost_disk)
