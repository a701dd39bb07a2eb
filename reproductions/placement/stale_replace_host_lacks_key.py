"""OPS-13, OPS-5 (a variant of H7): `replace-host` in a copy from before a key rotation starts replicas without the current key.

Host b is replaced from that copy, `deploy wait` follows, and then host c. Host a then dies.
With --control the copy is from after the rotation.
"""

import shutil

from cluster import get_error_message, run_scenario


def check_replacement(cluster, is_control):
    cluster.has_controller = False
    cluster.start_network(["a", "b", "c"])
    saved = shutil.copytree(cluster.deployment, cluster.directory / "saved")
    options = ("--deployment", "deployment")
    key = cluster.require_success("add-key", "aggregator", "--key-file", "next.key", *options)["public_key"]
    for node in (f"aggregator-replica-{index}" for index in range(3)):
        cluster.copy_bundle(cluster.find_host(node), subdirectory=f"nodes/{node}")
    cluster.require_success("operator", "rotate-key", "aggregator", "--public-key", key, *options)
    if not is_control:
        shutil.rmtree(cluster.deployment)
        saved.rename(cluster.deployment)
    expectation = "a refusal, a failing `deploy wait`, or a transfer that settles"
    for host in "bc":
        cluster.stop_machine(host)
        address = cluster.get_address(f"{host}2")
        exit_code, result = cluster.run_command(
            "deploy", "replace-host", host, "--address", address, "--listen-address", address
        )
        if exit_code == 0:
            cluster.copy_bundle(host, f"{host}2")
            cluster.start_machine(f"{host}2")
            exit_code, result = cluster.run_command("deploy", "wait", timeout_seconds=15)
        if exit_code != 0:
            return False, expectation, f"{get_error_message(result)}; settled = {cluster.send_transfer()}"
    cluster.stop_machine("a")
    is_settled = cluster.send_transfer(timeout_seconds=25)
    return not is_settled, expectation, f"settled = {is_settled}"


run_scenario(check_replacement)
