"""OPS-5: with an older copy of `deployment` as the only one left, a dead host can never be replaced while the network runs.

Host c is replaced. The operator's machine is then lost, and `deployment` is put back from before that. Host c dies again.
With --control the copy is from after the first replacement.
"""

import shutil

from cluster import get_error_message, run_scenario


def replace_dead_host(cluster, machine):
    address = cluster.get_address(machine)
    exit_code, result = cluster.run_command(
        "deploy", "replace-host", "c", "--address", address, "--listen-address", address
    )
    if exit_code != 0:
        return exit_code, result
    cluster.copy_bundle("c", machine)
    cluster.start_machine(machine)
    return cluster.run_command("deploy", "wait")


def check_replacement(cluster, is_control):
    cluster.has_controller = False
    cluster.start_network(["a", "b", "c"])
    saved = shutil.copytree(cluster.deployment, cluster.directory / "saved")
    cluster.stop_machine("c")
    assert replace_dead_host(cluster, "c2")[0] == 0
    if not is_control:
        shutil.rmtree(cluster.deployment)
        saved.rename(cluster.deployment)
    cluster.stop_machine("c2")
    cluster.run_command("operator", "publish", "--deployment", "deployment", timeout_seconds=5)
    # Each run raises the incarnation, so the second one is above that of the dead machine.
    cluster.run_command("deploy", "replace-host", "c", "--address", cluster.get_address("c3"))
    exit_code, result = replace_dead_host(cluster, "c4")
    return exit_code != 0, "the replacement to catch up", f"exit code {exit_code} ({get_error_message(result)[:260]})"


run_scenario(check_replacement)
